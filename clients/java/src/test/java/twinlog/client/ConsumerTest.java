package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.CommitCursorRequest;
import twinlog.v1.LogOuterClass.ConsumeRequest;
import twinlog.v1.LogOuterClass.DeleteCursorRequest;
import twinlog.v1.LogOuterClass.ErrorCode;
import twinlog.v1.LogOuterClass.ListCursorsRequest;
import twinlog.v1.LogOuterClass.NewRecord;
import twinlog.v1.LogOuterClass.ReadReply;

class ConsumerTest extends ClusterFixture {
  @Test
  void consumerContinuesAtItsCommittedPositions() throws InterruptedException {
    ListCursorsRequest listRequest = ListCursorsRequest.newBuilder().setName("billing").build();
    long startOffset = client.listCursors(listRequest).join().getEndOffset();
    client.commitCursor(CommitCursorRequest.newBuilder().setName("billing").setOffset(startOffset).build()).join();
    ConsumeRequest request = ConsumeRequest.newBuilder().addGroups(0).setCursor("billing").build();
    for (long offset = startOffset; offset < startOffset + 2; offset++) {
      try (RecordConsumer consumer = client.consume(request)) {
        assertEquals(offset, consumer.pollRecords(TIMEOUT).orElseThrow().get(0).getNextOffset());
        client.append(AppendRequest.newBuilder().setGroup(0).addRecords(NewRecord.getDefaultInstance()).build()).join();
        ReadReply page = consumer.pollRecords(TIMEOUT).orElseThrow().get(0);
        assertEquals(offset, page.getRecords(0).getOffset());
        client.commitPositions("billing", List.of(RecordConsumer.getNextPosition(page))).join();
      }
    }
    assertEquals(startOffset + 2, client.listCursors(listRequest).join().getCursors(0).getOffset());
    assertTrue(client.deleteCursor(DeleteCursorRequest.newBuilder().setName("billing").build()).join().getDeleted());
    try (RecordConsumer consumer = client.consume(request.toBuilder().addGroups(16).build())) {
      assertEquals(ErrorCode.ERROR_CODE_UNKNOWN_GROUP, getRefusal(consumer.receiveRecords()).getCode());
    }
  }
}

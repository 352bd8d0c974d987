package twinlog.client;

import java.util.List;
import java.util.concurrent.CancellationException;
import twinlog.client.Binding.Completion;
import twinlog.client.Binding.NextRecords;
import twinlog.v1.LogOuterClass.ConsumeRequest;
import twinlog.v1.LogOuterClass.GroupPosition;
import twinlog.v1.LogOuterClass.ReadReply;

/**
 * The committed records of many groups, as lists of pages. Those of one group come in offset order, across failovers,
 * without a gap or a repeat. An error is permanent.
 */
public final class RecordConsumer extends ReplyStream<List<ReadReply>> {
  RecordConsumer(Connection connection, ConsumeRequest request) {
    super(connection, NextRecords.newBuilder().setConsumeRequest(request), Completion::getPagesList);
    // last_records counts from the first read. The next call gets the reply of a cancelled one.
    receiveRecords().obtrudeException(new CancellationException());
  }

  /** Returns the position of the group of {@code page} after that page. */
  public static GroupPosition getNextPosition(ReadReply page) {
    return GroupPosition.newBuilder().setGroup(page.getHeader().getGroup()).setOffset(page.getNextOffset())
        .setGeneration(page.getHeader().getGeneration()).build();
  }
}

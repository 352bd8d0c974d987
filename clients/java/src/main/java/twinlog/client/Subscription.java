package twinlog.client;

import twinlog.client.Binding.NextRecords;
import twinlog.v1.LogOuterClass.ReadReply;
import twinlog.v1.LogOuterClass.SubscribeRequest;

/**
 * The committed records of a group in offset order, across failovers, without a gap or a repeat. A reply has no record
 * only if delivered records have gained their second copy. After an error, the next call repeats the failed read.
 */
public final class Subscription extends ReplyStream<ReadReply> {
  Subscription(Connection connection, SubscribeRequest request) {
    super(connection, NextRecords.newBuilder().setRequest(request), completion -> completion.getReply().getRead());
  }
}

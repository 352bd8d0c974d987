"""In a rack cut, a subscription at the follower gets no record and no error. After it, two_copy_offset is not reported.

Steps:
1. Start 2 nodes with one group, and subscribe at each. After an error, a subscriber subscribes again at the other node.
2. Cut rack-a from rack-b, and append one record, which commits with one copy. Wait up to 5 s.
3. Heal the cut, and write nothing more. Wait until the group is paired, and then up to 5 s.

With --control, there is no cut.
Expected: in step 2, each subscription delivers the record or fails. In step 3, each reports a two_copy_offset above that record.
Duration: about 15 s.
"""

import itertools
import threading
import time

from support import (
    IS_CONTROL,
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

TIMEOUT_S = 5


class Subscriber:
    """Subscribes to group 0 at stubs[0], and at the next stub after each failure."""

    def __init__(self, stubs):
        self.next_offset, self.two_copy_offset, self.failure_count = 0, 0, 0
        threading.Thread(target=self.receive_replies, args=[stubs], daemon=True).start()

    def receive_replies(self, stubs):
        for stub in itertools.cycle(stubs):
            try:
                for reply in stub.Subscribe(log_pb2.SubscribeRequest(group=0, from_offset=self.next_offset)):
                    self.next_offset += len(reply.records)
                    self.two_copy_offset = reply.two_copy_offset
            except grpc.RpcError:
                pass
            self.failure_count += 1
            time.sleep(0.1)

    def get_outcome(self, end_offset):
        return "an error" if self.failure_count else "the record" if self.next_offset >= end_offset else None


with LocalCluster() as cluster:
    stubs = [create_stub(address) for address in cluster.endpoints]
    if append_with_retries(stubs, create_payment(0)).header.leader_node_id == 1:
        stubs.reverse()
    subscribers = [Subscriber(stubs), Subscriber(stubs[::-1])]  # At the leader, and at the follower.
    assert wait_until(
        lambda: all(subscriber.get_outcome(1) == "the record" for subscriber in subscribers), TIMEOUT_S
    ), f"before the cut, a subscription has not delivered offset 0 within {TIMEOUT_S} s"
    cluster.wait_until_paired()

    if not IS_CONTROL:
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    reply = append_with_retries(stubs, create_payment(0))
    assert reply.copies == (2 if IS_CONTROL else 1), f"the append during the cut has copies={reply.copies}"
    end_offset = reply.first_offset + 1
    wait_until(lambda: all(subscriber.get_outcome(end_offset) for subscriber in subscribers), TIMEOUT_S)
    outcomes = [subscriber.get_outcome(end_offset) or "nothing" for subscriber in subscribers]

    cluster.run_command("local", "heal")
    cluster.wait_until_paired(30)
    wait_until(lambda: all(subscriber.two_copy_offset == end_offset for subscriber in subscribers), TIMEOUT_S)
    two_copy_offsets = [subscriber.two_copy_offset for subscriber in subscribers]
    print("two_copy_offset of a Read:", stubs[0].Read(log_pb2.ReadRequest(group=0), timeout=5).two_copy_offset)

report_result(
    f"in the cut, the record or an error at both nodes; after pairing, two_copy_offset {[end_offset] * 2}",
    f"in the cut, {outcomes[0]} at the leader and {outcomes[1]} at the follower; "
    f"after pairing, two_copy_offset {two_copy_offsets} with end_offset {end_offset}",
    "nothing" not in outcomes and two_copy_offsets == [end_offset] * 2,
)

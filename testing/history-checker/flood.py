"""Overloads nodes with calls that change nothing, on many Batch streams. Usage: flood.py DURATION_S GROUP_COUNT ENDPOINT...

Prints the counts of the results as JSON. Each call must get one reply on its own stream, unless that stream fails.
"""

import asyncio
import collections
import json
import sys
import time

from support import grpc
from support import log_pb2 as pb

from connections import create_channel

DURATION_S, GROUP_COUNT, ENDPOINTS = float(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
STREAM_COUNT, CALLS_PER_MESSAGE, CALL_TIMEOUT_MS, REPLY_TIMEOUT_S = 300, 200, 1000, 20
counts = collections.Counter()


def create_message(first_id):
    """A declined append without an idempotency key is not logged."""
    message = pb.BatchRequest()
    for call_id in range(first_id, first_id + CALLS_PER_MESSAGE):
        call, group = message.calls.add(id=call_id, timeout_ms=CALL_TIMEOUT_MS), call_id % GROUP_COUNT
        if call_id // GROUP_COUNT % 2:
            call.get.CopyFrom(pb.GetRequest(group=group, keys=[b"absent/%d" % index for index in range(20)]))
        else:
            conditions = [pb.Condition(key_version=pb.KeyVersion(key=b"absent/0", version=1))]
            call.append.CopyFrom(pb.AppendRequest(group=group, records=[{"key": b"absent/0"}], conditions=conditions))
    return message.SerializeToString()


async def run_stream(index, end_time):
    first_id, channel = 1 + index * CALLS_PER_MESSAGE, create_channel(ENDPOINTS[index % len(ENDPOINTS)], grpc.aio)
    open_stream = channel.stream_stream("/twinlog.v1.Log/Batch", response_deserializer=pb.BatchReply.FromString)
    message, stream = create_message(first_id), open_stream()
    while time.monotonic() < end_time:
        pending_ids = set(range(first_id, first_id + CALLS_PER_MESSAGE))
        try:
            await stream.write(message)
            while pending_ids and (batch := await asyncio.wait_for(stream.read(), REPLY_TIMEOUT_S)):
                for reply in batch.replies:
                    is_expected = reply.id in pending_ids and not reply.HasField("append")
                    counts[pb.ErrorCode.Name(reply.error.code) if is_expected else "wrong_reply"] += 1
                    pending_ids.discard(reply.id)
        except TimeoutError:
            counts["unanswered"] += len(pending_ids)
        except (grpc.RpcError, asyncio.InvalidStateError):
            counts["failed_streams"] += 1
        if pending_ids:
            stream.cancel()
            await asyncio.sleep(0.3)
            stream = open_stream()


async def run_streams():
    end_time = time.monotonic() + DURATION_S
    await asyncio.gather(*(run_stream(index, end_time) for index in range(STREAM_COUNT)))
    print(json.dumps(counts))


asyncio.run(run_streams())

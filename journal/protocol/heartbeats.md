# Heartbeats in a large cluster

## Problem

600 idle nodes took up to 10 cores. Each has about 17 links with 20 heartbeats per second, which makes 200,000 frames and as many wake-ups.

## Options

| Option | Verdict |
|---|---|
| A longer `heartbeat_interval` | It needs a longer `fence_timeout`, and is also the resolution of call timeouts. |
| **Each frame announces the next, and a ping ends the announced silence** | Chosen. Pings already detect every failure for which a client waits. |
| A timer for each announced heartbeat | Not built: the driver leaves a timer that moves later alone, so each would cost a wake-up. The tick checks instead. |

The interval is 50 ms per 8 nodes, up to 500 ms. An idle group notices the silent failure of one peer up to 450 ms later. An idle rack notices a cut sooner
than before, because the first late heartbeat starts pings and a notice (`failover-to-one-rack.md`).

The first version counted the interval from the last frame. Nodes that had started together then sent in step, and 80 idle nodes had failed over only 5% of their groups
after 500 ms. Each link now has a phase from the boot ID.

An unanswered ping is checked every 10 ms instead of every 2.5 ms.

## Result

The frames of an idle link fall to a tenth. 600 idle nodes took 3.9 cores in one run on a busy machine, against a target of 3. With the 5,000 writes/s of `many-nodes`, the whole machine used 11 cores.

## Fewer wake-ups

The profile of an idle node is flat: each wake-up costs about 90 µs with cold caches. `strace` showed 72 per second on the main thread: 20 ticks, 21 frames,
and many without work, because a Tokio timer that crosses a multiple of 64 ms wakes its thread there too.

The event loop now has a timerfd, the longest interval is 1 s, and a small heap is checked once a second instead of four times. Together they took 600 idle nodes from 3.94 to 3.08 cores,
in one quiet run each. They were not measured apart. An idle group now notices the silent failure of one peer up to 950 ms later than in a small cluster.
The 20 ticks remain, because the detection of the node's own pauses counts on them.

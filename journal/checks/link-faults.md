# Injecting silent cuts without root

## Problem

The demo and the benchmark must cut and delay links silently, in one direction or both, between up to 600 processes, without
root. The injection must not change the latency of a healthy link.

## Options

1. **Packet filters or network namespaces.** They are the real thing, and one test uses them. They need root.
2. **A proxy per link.** It adds two wake-ups to every message, about 80 µs each, also when no fault is active.
3. **Dropping messages in the shard.** That skips the code under test: handshakes, timeouts, HTTP/2 and the witness client.
4. **A wrapper around the TCP stream, below TLS** (chosen). While no rule names its remote, it costs one atomic load per call.

## Details that mattered

- The dialer applies both directions, because only it knows the other end's address. So the same rule works against etcd.
- A cut holds bytes and delivers them after the heal, as TCP does. That is what produces late CAS requests.
- A cut must hide a close too. Otherwise a node that replaces a silent connection would signal its peer through the cut.
- A cut of `clients` must spare forwarded calls, which arrive at the same listener. A preamble would mark them but break
  etcd, so members dial from 127.0.0.2 instead.
- The first version bound that address with port 0, which reserves an ephemeral port for all destinations. Unrelated
  `connect` calls on the machine then failed with EADDRNOTAVAIL, probably because the reconnect livelock of
  [bugs/overload/twinlog-node.md](../bugs/overload/twinlog-node.md) used up the ports. `IP_BIND_ADDRESS_NO_PORT` defers the choice of the port.

Unlike a real cut, an injected one does not hide the reset when the dialing process is killed, and has no retransmission backoff.

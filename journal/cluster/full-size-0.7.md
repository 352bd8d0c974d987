# Where the time goes at full size, during the work on 0.7.0

**Questions.** [In 0.6.0](full-size-0.6.md) the store answered 30,000 reads per second, and neither its thread nor its network was shown to be the limit. The simulator's
store is calibrated on that run, so it cannot tell either. On separate machines:

1. How many batched reads of node records do three witness machines answer, with the CAS service and with relays before etcd? That needs 16 machines.
2. Do the scripts work, including the return of a rack from a power loss? That needs the same 16.
3. What is left of the cost of a cut at 600 nodes, and what comes next? That needs 186.

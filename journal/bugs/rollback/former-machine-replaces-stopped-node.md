# A former machine without the store led groups while the listed machine was down

- **Found by** a model tester of pass 1.
- **Symptom.** The peer paired with the former machine and handed it the leadership. Clients were sent to the listed address, so the group was unavailable.
- **Cause.** A process learned of its node's new address only from the store.
- **Fix.** Until the store first answers, a node asks a random other node for the metadata once per second, and exits if a newer version lists another address.
- **Test.** The script `former_machine_replaces_stopped_node`.
- **Limit.** A former machine that loses the store after its start does not ask.

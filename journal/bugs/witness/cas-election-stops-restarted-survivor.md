# An election in the CAS service stops a lone survivor that restarts meanwhile (open)

- **Found by:** a model tester of the [wait for a second node](../rollback/restored-store-elects-fenced-replica.md).
- **Symptom:** A machine with a survivor and the leading CAS process crashes. The survivor then waits for a second node or an operator. The status advised `recover`.
- **Cause:** The node knows only the service's term, which an election changes as a restore does.
- **Fixed:** The status names the wait, and `recover` retires no replica during it (`unavailable_group_names_the_cause_and_the_action`).
- **Failed attempt:** The service listed the boot ID of each process, and a node started alone if two were unchanged. That passed the reproduction, and [caused a loss](../rollback/resumed-cas-process-elects-fenced-replica.md), so it was undone.
- **Not tried:** A new ID after each pause or broken connection of a process. A pause shows only by a clock, which a hypervisor can stop.
- **Test:** The reproduction of this name, which is expected to fail.

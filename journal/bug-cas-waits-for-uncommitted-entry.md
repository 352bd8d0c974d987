# One lost CAS disk just after another process's restart stopped the service

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** All three processes waited for an entry that none had, although two directories held every committed write.
- **Cause:** A starting process requires the highest log of any report, even an uncommitted one, and never lowered that bound.
- **Fix:** While all three answer, a process that started on its current directory lowers the bound to the highest log that
  exists, as a further restart would. A bound that was stored after a reboot is never lowered automatically: two rebooted
  processes cannot tell an uncommitted entry from a committed one that a restored directory has lost. The message now names a
  `--trust-directory` ID with which the operator attests that. No model covers the admission rule.
- **Tests:** `admission::restarted_processes_stop_waiting_for_an_entry_that_no_process_has`,
  `admission::rebooted_processes_wait_for_such_an_entry_until_their_directories_are_attested`, and the reproduction
  `cas_waits_for_uncommitted_entry`. Its variant `--reboot` still needs the operator.
- **Cost:** If a directory is restored with its marker, and the only other holder of a write loses its disk before the first has
  caught up, the service now goes on without that write instead of waiting. The same already happened if that disk was lost a
  moment earlier, which is a documented limit.

# An old CAS process without a majority passed the check of its release

- **Found by:** A model tester of pass 2, by reading.
- **Symptom:** `cluster init` and `finalize-upgrade` accepted a process of release 0.3.0 that was cut off or not admitted.
- **Cause:** Only a successful probe showed the release.
- **Fix:** The status shows it, which every running process answers. A process that is down still passes.
- **Test:** `release_check_refuses_an_earlier_process_that_has_no_majority`.

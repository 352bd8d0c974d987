# While DNS was down, a node could not leave a dead witness process

- **Found by:** a model fixer of pass 4, who looked for the mistake of [the rebuild](../recovery/rebuild-waits-for-dns.md) elsewhere.
- **Symptom:** After the loss of a rack with a witness process, the surviving node did not fail over.
- **Cause:** A node resolved an endpoint of the CAS service or of etcd only when it first connected to it.
- **Fix:** It resolves all endpoints in the background from its start.
- **Tests:** The script of this name, and `unused_endpoints_are_resolved_without_delaying_a_call`.

# A client ignored the metadata of its own consumer

- **Found by:** A model tester of clients and connectors.
- **Symptom:** After the replacement of all nodes, the consumer was current, but every other call timed out.
- **Cause:** Metadata went only from the main driver to that of the pages.
- **Fix:** The drivers forward metadata to each other.
- **Cost:** None. A client that is idle while all of its nodes and endpoints are replaced still finds no new one. A refresh at each lost connection would
  help, but then every client fetches metadata during a failover, which `only_a_lasting_stall_requests_metadata` forbids.
- **Test:** `client_adopts_the_metadata_that_its_subscription_has_fetched`.

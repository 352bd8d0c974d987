# A client ignored the metadata of its own consumer

- **Found by:** A model tester of clients and connectors.
- **Symptom:** After the replacement of all nodes, the consumer was current, but every other call timed out.
- **Cause:** Metadata went only from the main driver to that of the pages.
- **Fix:** The drivers forward metadata to each other.
- **Cost:** None. An idle client [refreshes periodically](../clients/idle-client-loses-replaced-cluster.md).
- **Test:** `client_adopts_the_metadata_that_its_subscription_has_fetched`.

# A client without calls found no node after all nodes were replaced

- **Found by:** A model that fixed [the same for a client with a consumer](../consumers/client-ignores-metadata-of-its-consumer.md).
- **Symptom:** Every later call timed out.
- **Cause:** Only a failed call refreshed the metadata.
- **Fix:** A client also refreshes it every 15 to 30 s. A refresh at each lost connection had failed: it loads the nodes during a failover, and a client without calls has no connection.
- **Cost:** One small call per interval, and a second one with a consumer. A client without a connection opens one for it. A replacement of all nodes within one interval still loses the client.
- **Test:** `client_without_calls_learns_of_new_nodes`.

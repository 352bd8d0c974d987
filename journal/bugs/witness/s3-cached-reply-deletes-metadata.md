# A command deleted the chunks of the metadata that it had just stored

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a lost reply and one cached reply, every command failed with "a chunk of the metadata is missing or damaged".
- **Cause:** Any outcome but a confirmed write counted as not applied, and deleted the new chunks.
- **Fix:** They are deleted only if the store returns another head of the same identity with at least the new version. No cache
  can have that head while the new one is current. Since pass 2, `rebuild-store` treats a head without its chunks as a lost
  store, which the reproduction `lost_metadata_chunk_blocks_rebuild` shows.
- **Tests:** `defective_stores::cached_head_does_not_delete_the_chunks_of_the_stored_one`, and the reproduction
  `s3_cached_reply_deletes_metadata`.
- **Cost:** Other failed edits leave their chunks in the store.

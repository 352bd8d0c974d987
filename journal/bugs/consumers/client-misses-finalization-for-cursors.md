# A client from before the finalization sent no `cursor_version`

- **Found by:** A model tester of the cursor fixes.
- **Symptom:** 15 s after `finalize-upgrade`, a late commit undid a rewind.
- **Cause:** The client decided by its cached metadata, which it refreshes only after a routing error.
- **Fix:** It always sends the field. While its metadata is below format 6, it repeats the call without the field after `INVALID_ARGUMENT`, the answer of a 0.5.0 node.
  A refresh in the background would leave the first change after the finalization unprotected.
- **Cost:** One more round trip for each cursor change before the finalization too.
- **Tests:** `client_with_metadata_from_before_the_finalization_uses_cursor_versions` and `cursor_version_is_omitted_once_after_a_refusal_and_only_before_format_version_6`.

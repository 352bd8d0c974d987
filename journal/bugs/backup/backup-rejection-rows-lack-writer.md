# Rejections in a backup have no writer

- **Found by:** a model tester that followed the manual as a user would.
- **Symptom:** A query of the declines by service returned nothing.
- **Cause:** Only an applied append logged its writer.
- **Fix:** A logged refusal has it too. The format has allowed that since version 2.
- **Cost:** A refusal grows by the writer's name. Older ones stay without it.
- **Test:** `logged_refusal_has_the_writer_of_its_request`, and the reproduction.

# A proxy's redirect counted as a stored file of the backup

- **Found by** a model tester that compared the code with outside documentation, with `backup_redirect_counts_as_stored_file.py`.
- **Symptom.** The cursor advanced past a file that the store lacked, and no later snapshot could be restored.
- **Cause.** The client of `object_store` follows a 303 with a `GET`, and accepts any 200 with an ETag.
- **Fix.** The backup shares the witness's client settings and its check of a write. It also bypasses caches, and accepts a 404 only with an S3 error code.
- **Cost.** One MD5 digest per object. An endpoint that redirects no longer works. Of the `AWS_` variables for the HTTP client, only those for the proxy, HTTP and certificates apply.
- **Test.** `redirect_or_page_of_a_proxy_is_no_stored_object`.

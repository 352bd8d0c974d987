# CA bundles that OpenSSL reads were rejected, or lost a CA

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** A Latin-1 comment failed the start. A byte order mark or a missing newline between two parts dropped the second CA silently.
- **Cause:** The file was decoded as UTF-8, and the parser skips a block whose first line has a prefix.
- **Fix:** `pem.rs` reads every PEM input, and fails if a certificate block was not parsed.
- **Test:** The unit tests of `pem.rs`, and the script of this name.

# A client with relative TLS paths missed each renewal after a change of directory

- **Found by:** a model tester of pass 3.
- **Symptom:** It failed with `UnknownIssuer` after the next rotation of the CA.
- **Cause:** The watcher kept the relative paths.
- **Fix:** It makes them absolute at the start.
- **Test:** The script.

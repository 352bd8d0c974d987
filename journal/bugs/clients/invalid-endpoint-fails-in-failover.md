# `connect` accepted malformed endpoints until the valid one was down

- **Found by:** a model tester of pass 3.
- **Symptom:** A list from `"a:7400, b:7400".split(",")` failed only without its first node.
- **Cause:** An endpoint was parsed when it was dialled.
- **Fix:** `connect` trims each endpoint, skips empty ones, and refuses a malformed one.
- **Test:** The script.

# While DNS is down, a dead node's groups stay on one copy

- **Found by:** a model tester of pass 3.
- **Symptom:** The new peers could not resolve each other.
- **Cause:** Only client addresses are resolved in advance, and the cache's key includes the port.
- **Fix:** A node also resolves every peer address in advance.
- **Test:** The script of this name.

# A node's former machine overwrites its record before it checks its address

- **Found by:** a model tester of pass 3.
- **Symptom:** After a graceful stop of the moved node, its current disk counted as displaced.
- **Cause:** The shard could call the store before the node had adopted the store's metadata.
- **Fix:** Its calls wait for that metadata, for 2 s at most, because a full disk may never save it.
- **Test:** The reproduction of this name.

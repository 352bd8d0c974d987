# In a rack cut, a follower with a full disk takes over from a healthy leader

- **Found by:** a model tester of pass 3.
- **Symptom:** One read at the follower made the group refuse every append for the whole cut.
- **Cause:** The follower campaigned before its idle leader fenced.
- **Fix:** A full follower of a leader with free space waits as an idle one does.
- **Cost:** Its failover from a silent leader takes 800 ms.
- **Test:** The reproduction of this name.

# A client waited in a handshake with a machine that had been reset

- **Found by:** a model tester of pass 3.
- **Symptom:** Its calls failed for 27 s after the node served again.
- **Cause:** The hung node's kernel had acknowledged the handshake's first bytes, so the client sent nothing that could cause a
  reset.
- **Fix:** Outbound connections have a TCP keepalive of 3 s.
- **Test:** The script.
- **Cost:** One probe per idle connection every 3 s.

# SIGHUP ended a server without a log line

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** A hook for log rotation or certificate renewal killed nodes, witness processes and relays.
- **Cause:** Only SIGTERM and SIGINT had a handler.
- **Fix:** `listen_for_server_signals` ignores SIGHUP, SIGUSR1 and SIGUSR2. Commands keep the default, so they end with their terminal.
- **Test:** The script of this name.

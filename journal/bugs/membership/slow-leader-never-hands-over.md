# A slow leader cancelled every leadership transfer

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With flushes of 450 ms under load, `drain-node` never ended.
- **Cause:** Each attempt had `campaign_timeout`, which is less than its last commit needed.
- **Fix:** The timeout doubles after each cancelled attempt, up to eight times its value.
- **Test:** The reproduction of this name.
- **Cost:** A transfer that keeps failing holds its group's calls for up to 3.2 s, not 0.4 s.

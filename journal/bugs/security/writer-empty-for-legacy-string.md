# A common name of an older string type gave an empty `writer`

- **Found by:** a model tester of pass 3.
- **Symptom:** Records of a client whose CA wrote T61String or BMPString had no writer.
- **Cause:** The parser decodes four string types, and its error was discarded.
- **Fix:** All types of a directory string are decoded, and a name that is no text fails the connection.
- **Test:** The script.

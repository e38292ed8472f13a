# replaced_file_loses_its_mode
Status: fixed
- **Found by:** a developer, a model, from a lead of the tester `rollouts`.
- **Symptom:** A gate that root ran with a strict umask left `plan.json` unreadable for its owner, and a rewritten file of mode 0600 became readable for all.
- **Cause:** `write_file` renames a new file over the old one.
- **Fix:** The new file takes the owner and the mode of the old one, unless it holds a secret.
- **Test:** `Files.ReplacementKeepsTheModeOfASharedFile` in tests/unit/formats/files.

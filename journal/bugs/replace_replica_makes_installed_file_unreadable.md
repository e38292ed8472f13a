# replace_replica_makes_installed_file_unreadable
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `replace-replica --config` by root with umask 077 left a file that the router could not read. The gate did the same to `plan.json`.
- **Cause:** `write_file` renames a new file over the old one.
- **Fix:** The new file takes the owner and the mode of the old one, unless it holds a secret.
- **Test:** `Files.ReplacementKeepsTheModeOfASharedFile` in tests/unit/formats/files.

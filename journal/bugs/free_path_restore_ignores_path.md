# free_path_restore_ignores_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restore with `requires_free_path` kept both present paths of a protected tunnel, and did not try its `path`.
- **Cause:** That new option made it search for a pair, and no search for a pair read the suggestion.
- **Fix:** The two named paths are tried first.
- **Test:** `RestoreWrites.WriteThatKeepsTheStandbyTriesItsTwoPathsFirst`.

# rewritten_file_loses_its_group
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A group member's `replace-replica --config` left a file that the router could not read.
- **Cause:** The fix of `replace_replica_makes_installed_file_unreadable` copied the narrow mode, although its one `fchown` had failed.
- **Fix:** The group is set separately. If the owner cannot be kept, the file also gets the permissions of a new one.
- **Test:** `Files.ReplacementByAGroupMemberKeepsTheGroup` in tests/unit/formats/files.

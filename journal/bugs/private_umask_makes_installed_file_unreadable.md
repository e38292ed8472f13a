# private_umask_makes_installed_file_unreadable
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Files that were generated under umask 077 could not be read by the service's user.
- **Cause:** Their mode followed the umask.
- **Fix:** A router's file, which has no secret, is always readable.
- **Test:** `test_generated_file_is_readable_under_a_private_umask` in tests/lab/test_regeneration.py.

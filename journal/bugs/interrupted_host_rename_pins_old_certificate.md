# interrupted_host_rename_pins_old_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an interrupted rename of a host, its routers kept the old certificate's path for good.
- **Cause:** The repeated run took that path for an edit, since its file was already renamed.
- **Fix:** A path whose file has the suffix `.renamed` counts as generated.
- **Test:** `test_repeated_host_rename_uses_the_renamed_certificate` in tests/lab/test_regeneration.py.

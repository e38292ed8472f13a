# config_generate_reverts_edited_certificate_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An edited `certificate_file` below `secrets/` was reset to the generated one.
- **Cause:** Every path in that directory counted as generated.
- **Fix:** Only the certificate of a present or former host does. The operator's files in a renamed host's directory move with it.
- **Test:** `test_edited_certificate_path_is_kept_with_its_file` in tests/lab/test_regeneration.py.

# config_generate_reverts_edited_private_key_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An edit of only `private_key_file` was silently reverted.
- **Cause:** The certificate's path decided for both.
- **Fix:** An edited key path stays. A router that moves gets its new host's key, with a message.
- **Test:** `test_edited_key_path_is_kept_until_the_router_gets_another_certificate` in tests/lab/test_regeneration.py.

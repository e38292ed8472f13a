# graphml_default_overrides_empty_value
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An edge with an empty `<data>` got the key's default, such as a group that it lacks.
- **Cause:** An empty value did not replace the default that had been set before.
- **Fix:** A default applies only to an element without that key.
- **Test:** `test_empty_graphml_value_replaces_the_default` in tests/lab/test_tables.py.

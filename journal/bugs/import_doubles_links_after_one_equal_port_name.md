# import_doubles_links_after_one_equal_port_name
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With `--directed`, one equal pair of port names doubled every other link.
- **Cause:** One equal pair made all names circuit IDs, which forbade the pairing of different names.
- **Fix:** Names only choose among parallel edges. A pair with different names is listed.
- **Test:** `test_import_pairs_directions_whatever_their_port_names` in `tests/lab/test_file_readers.py`.

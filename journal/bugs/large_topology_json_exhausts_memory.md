# large_topology_json_exhausts_memory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A topology of 63 million empty objects aborted the command.
- **Cause:** The tree was built before any limit was checked.
- **Fix:** A topology may have 20,000,000 JSON values and an event 100,000, counted before the tree is built. The numbers of routers and links are checked before decoding.
- **Test:** `test_a_topology_file_is_checked_against_its_limits` in `tests/lab/test_file_readers.py`.

# apply_maps_label_to_wrong_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel to `Columbus?` ended at `Columbus`, although the import had named that router `Columbus-2`.
- **Cause:** `apply` knew nothing of suffixes.
- **Fix:** A label is refused if the network has its name with the suffix `-2`.
- **Test:** `test_apply_refuses_a_label_that_two_routers_may_have_had` in `tests/lab/test_file_readers.py`.

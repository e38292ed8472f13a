# apply_refuses_label_beside_numbered_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A table with the labels `New York` and `New York 2` was refused.
- **Cause:** The fix of apply_maps_label_to_wrong_router took every suffix for that of a duplicate.
- **Fix:** A label of the table that yields the suffixed name resolves the doubt. Without one, `apply` still asks for the name.
- **Test:** `test_apply_refuses_a_label_that_two_routers_may_have_had` in `tests/lab/test_file_readers.py`.

# import_refuses_planar_gml
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** GML with planar `lat` and `lon` was refused.
- **Cause:** Each coordinate had to be in degrees.
- **Fix:** If any is not, all are ignored and the import says so.
- **Test:** `test_import_ignores_planar_coordinates` in `tests/lab/test_file_readers.py`.

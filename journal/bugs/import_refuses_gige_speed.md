# import_refuses_gige_speed
Status: fixed
- **Found by:** a check of earlier faults, by a model.
- **Symptom:** `topology import` refused the speed `10 GigE`.
- **Cause:** Only `GE` and `GbE` were units.
- **Fix:** `GigE` is one too.
- **Test:** `ReadsGigabitEthernetAsACapacity` in tests/unit/formats/topology_import/topology_import_test.cc.

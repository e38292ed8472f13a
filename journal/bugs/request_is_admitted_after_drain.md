# request_is_admitted_after_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request sent after `drain --wait` had returned was admitted on the drained link, and stayed there.
- **Cause:** Only head-ends tested drains, against a database that the drain had not reached.
- **Fix:** A Path that may not use drains says so in an optional field, and lists the drained links that its tunnel may keep. A router refuses it on any other link that it drains, in either direction, and as a drained transit router. A router of the previous release drops the field.
- **Test:** `DrainAdmission.*` in `tests/scenarios/steering/drain_admission_test.cc`.

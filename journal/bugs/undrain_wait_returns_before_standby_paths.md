# undrain_wait_returns_before_standby_paths
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On long links, `undrain --wait` returned up to a second before the missing standby paths were back.
- **Cause:** The command followed only the reoptimization pass. A missing standby is set up outside it, and again after another head-end has released bandwidth.
- **Fix:** After the passes, the command follows the head-ends that lack standby paths, until none is missing or none has come up for 3 s. A head-end cannot acknowledge instead, since it does not know whether another will yet release bandwidth.
- **Cost:** The command takes 3 s longer while a standby path is missing for another reason.
- **Test:** `test_undrain_waits_for_standby_paths` in tests/lab/test_standby_tools.py.

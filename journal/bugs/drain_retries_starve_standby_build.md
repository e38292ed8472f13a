# drain_retries_starve_standby_build
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A protected tunnel that could not leave a drain never tried to build its standby, and its reason stayed `starting`.
- **Cause:** A drain move that failed at once scheduled no review.
- **Fix:** It does if a build is due.
- **Test:** `IsAttemptedWhileTheActivePathCannotLeaveADrain` in tests/scenarios/restoration/standby_test.cc.

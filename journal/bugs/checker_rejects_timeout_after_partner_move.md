# checker_rejects_timeout_after_partner_move
Status: fixed
- **Found by:** fault exploration, seed 7708. It also made the control run of `make test-mutations` fail.
- **Symptom:** The checker reported a timeout without a fault. The request had moved its partner, and a down tunnel had taken the freed room, so neither the request nor the partner's way back fitted.
- **Cause:** The checker did not know this documented answer: a 409 would claim that nothing has changed.
- **Fix:** It accepts a timeout with that message if a diverse partner moved for diversity during the call, and is not back on its path. This is a new exemption.
- **Test:** `HistoryTest.OnlyAPartnersMoveDuringTheCallExplainsATimeoutThatNamesIt` in tests/unit/verify/checks/history_checker_test.cc.

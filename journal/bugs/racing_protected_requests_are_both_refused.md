# racing_protected_requests_are_both_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two protected requests that needed the same two links both got 409, and the links stayed empty. In a second script, a protected request took a victim down for its standby, and then lost its active path to another request.
- **Cause:** The active LSP was signaled only after the Resv of the standby. That Resv ended the standby's contention and notified its victims, although the request was half done.
- **Fix:** Both Paths leave together and name each other, and the tail-end sends no Resv until it has both. So ranks, displacement by repairs and the notice of victims treat the pair as one setup. See [protected-setups.md](../protected-setups.md). Protocol: one optional field. A tail-end of 0.3.0 answers each Path at once.
- **Test:** `ExactlyOneOfTwoThatRaceForTheSameLinksWins`, `NotifiesNoVictimBeforeBothPathsAreAdmitted` and `ListsTheVictimsOfBothPaths` in tests/scenarios/admission/protected_requests_test.cc.
- **Also covers:** `failed_protected_request_takes_victim_down`.

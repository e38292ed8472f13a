# decrease_of_down_protected_tunnel_is_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A decrease that would have brought a protected tunnel up on its only path got 409.
- **Cause:** Only the decrease of a tunnel that was up needed no pair.
- **Fix:** The decrease of any saved tunnel without a standby needs none.
- **Test:** `DecreaseOfADownTunnelNeedsNoPair` in tests/scenarios/admission/protected_requests_test.cc.

# protected_request_takes_room_of_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A protected request took the bandwidth for which a saved tunnel of its head-end was waiting.
- **Cause:** Only the links of the standby were compared with the claims of held restorations.
- **Fix:** `SelectedPath::list_all_edges` gives every rule the links of both paths.
- **Test:** `LeavesTheRoomOfItsActivePathToADownTunnel` in tests/scenarios/admission/protected_requests_test.cc.

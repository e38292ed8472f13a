# refused_request_leaves_partner_moved
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse request lost its reserved path while its partner moved. It got 409, and the partner stayed on the longer path. `85f90f3` does the same.
- **Cause:** `SetupEngine::check_diversity` moved the partner without recording a `Displacement`, so nothing moved it back.
- **Fix:** It records one. The partner moves back before the 409. If it cannot, or a second move was needed, the answer is 503.
- **Test:** `TrappedPartner.MovesBackIfTheRequestLosesItsPathDuringTheMove` in `tests/scenarios/steering/diverse_partner_test.cc`.

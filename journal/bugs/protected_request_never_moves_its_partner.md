# protected_request_never_moves_its_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A protected request with `diverse_from` got 409, although it fitted once its partner had moved.
- **Cause:** The selection skipped the stages that move partners whenever it needed a pair.
- **Fix:** The search of a diverse set takes the standby as a second path of the first tunnel, and the partners keep clear of both. A protected request swaps with no partner. The same search now keeps node diversity between two partners that both move.
- **Test:** `MovesThePartnerThatBlocksOneOfItsPaths`, `MovesThePartnerAndPreempts` and `IsRefusedIfThePartnerHasNoThirdPath` in tests/scenarios/admission/protected_requests_test.cc.
- **Also covers:** `protected_request_does_not_move_its_partner`.

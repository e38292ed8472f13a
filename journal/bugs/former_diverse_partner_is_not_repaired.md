# former_diverse_partner_is_not_repaired
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that once had a partner was never repaired again, even on a new LSP.
- **Cause:** A stale pair marked every later LSP as routed by the head-end.
- **Fix:** The table derives the pairs of a tunnel from its saved request, its change and its LSPs whenever these change. A change that clears `diverse_from` signals a repairable LSP. An LSP that was signaled while its tunnel had a partner stays unrepairable until it is replaced.
- **Test:** `FormerPartners.AreRepairedLikeAnyOtherTunnel` in `tests/scenarios/steering/diverse_partner_test.cc`.

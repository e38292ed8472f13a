# batch_accepts_refused_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A batch saved a tunnel whose `diverse_from` named an entry that was refused.
- **Cause:** A pending write of that name waived the check for good.
- **Fix:** The tunnel waits for the verdict on its partner. It gets 400 if that is refused, and 503 `not_ready` if that gets 503.
- **Test:** `UnsavedPartner.ThatIsRefusedIsNoPartner` in `tests/scenarios/steering/diverse_partner_test.cc`.

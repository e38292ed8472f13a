# batch_accepts_refused_partner
Status: fixed
- **Found by:** the tester `clients`, a model.
- **Symptom:** A batch saved a tunnel whose `diverse_from` named an entry that was refused.
- **Cause:** A pending write of that name waived the check for good.
- **Fix:** The tunnel is signaled beside its partner, but neither preempts nor is saved before the partner is in the log. It gets 400 if the partner is refused, and shares its 503. Cost: its answer waits for the verdict on the partner.
- **Test:** `UnsavedPartner.*` in `tests/scenarios/diverse_partner_test.cc`.

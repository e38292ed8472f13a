# diverse_pair_refused_after_passing_dry_run
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply --dry-run` accepted a diverse pair that `apply` refused.
- **Cause:** The preview let both tunnels preempt. The request preempted only with its partner fixed.
- **Fix:** A request may preempt and move its partner. In a preview, the assumed partner preempts only on the path of its own request.
- **Test:** `TrappedPartner.RequestAndPreview*` in `tests/scenarios/steering/diverse_partner_test.cc`.

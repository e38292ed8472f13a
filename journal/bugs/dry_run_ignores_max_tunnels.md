# dry_run_ignores_max_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A preview accepted a tunnel beyond `max_tunnels`.
- **Cause:** Only the request checked the limit.
- **Fix:** Both run one check. A preview also counts its assumed partner.
- **Test:** `MaxTunnels.PreviewCountsTheTunnelAndItsAssumedPartnerAgainstMaxTunnels` in `tests/scenarios/admission/requests_test.cc`.

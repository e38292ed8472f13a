# claim_switches_traffic_onto_unstable_standby
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** To make room for a down tunnel, a protected tunnel switches to a standby path over an unstable link, and releases its stable path. The next flap takes it down. 0.3.0 kept it up.
- **Cause:** `PathRecovery::leave_claimed_link` checks the standby only for drains, and not for unstable or congested links.
- **Fix:** `PathRecovery::is_standby_degraded` also forbids a switch onto an unstable or congested link. The down tunnel then stays down.
- **Test:** `ClaimedLink.IsNotLeftForAStandbyOn*` in tests/scenarios/restoration/earlier_paths_test.cc.

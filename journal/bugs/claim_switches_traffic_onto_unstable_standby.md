# claim_switches_traffic_onto_unstable_standby
Status: open
- **Found by:** a tester, a model.
- **Symptom:** To make room for a down tunnel, a protected tunnel switches to a standby path over an unstable link, and releases its stable path. The next flap takes it down. 0.3.0 kept it up.
- **Cause:** `PathRecovery::leave_claimed_link` checks the standby only for drains, and not for unstable or congested links.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/claim_switches_traffic_onto_unstable_standby.py`.

# repaired_tunnel_has_down_event_after_silent_cut
Status: open; no fix was tried yet
- **Found by:** the tester `tunnels` (a model), on `85f90f3`.
- **Trigger:** the first of 20 links is cut silently.
- **Symptom:** down (`unconfirmed`), then up (restoration, 0 attempts). There is no down event with `link_failure`, so it matches neither documented sequence.
- **Cause:** on a long path evidence is up to 1.7 s old at the cut, and expires at 1.9 s, before the 800 ms lease does (src/core/model/evidence_limits.h:16-18).
- **Test:** `tests/known_issues/scripts/repaired_tunnel_has_down_event_after_silent_cut.py`, expected to fail.

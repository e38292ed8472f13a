# stale_record_hides_only_replica
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A router whose links are cut becomes the only replica, and acknowledges a write. During a change to another replica the owner loses its disk, and starts without any tunnel. 0.3.0 has this bug too.
- **Cause:** From reading: `has_all_records` accepts the replica's record from before the cut, which does not advertise its copy.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/stale_record_hides_only_replica.py`.

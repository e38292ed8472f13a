# stale_replica_status
Status: open
- **Found by:** a tester, a model.
- **Symptom:** An idle head-end reports its stopped replicas as `caught_up` for about 23 s. 0.2.1 noticed them within 15 s.
- **Cause:** Not traced. An idle owner notices a silent replica only through its probes.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/stale_replica_status.py`.

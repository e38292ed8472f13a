# rejected_backup_holds_bandwidth_of_other_requests
Status: open; no fix was tried yet
- **Found by:** the tester `verdicts` (a model), on `72f6770`.
- **Trigger:** no fault. A batch has a primary without room, its backup with `diverse_from`, and an unrelated tunnel that fits beside all saved tunnels, but not also beside the backup.
- **Symptom:** primary 409, backup 400. The unrelated tunnel gets 409 `insufficient_bandwidth` although 7,000 Mbit/s are left for its 4,000. If a saved tunnel has a lower priority, that one is preempted instead.
- **Cause:** a request with has_pending_partner is signaled at once, and keeps its uncommitted LSP for the 2 s until the primary's refusal (Phase::kAwaitingPartner, src/core/tunnels/request_handler.cc). That outlasts the preempt_from (1.5 s) and the deadline (2 s) of the other entries. batch_refuses_diverse_pair_that_fits has the same root: the backup reserves before its primary has an LSP.
- **Test:** `tests/known_issues/scripts/rejected_backup_holds_bandwidth_of_other_requests.py`, expected to fail.

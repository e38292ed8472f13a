# concurrent_requests_preempt_needless_victims
Status: open; no fix was tried yet
- **Found by:** the tester `history` (a model), on `85f90f3`.
- **Trigger:** a 10 Gbit/s link is full with ten 1 Gbit/s tunnels of priority 7. One batch asks for ten 100 Mbit/s tunnels of priority 0: 1 Gbit/s in all.
- **Symptom:** all ten low tunnels are reported down and torn down, which frees 10 Gbit/s for a need of 1. Nine are signaled again afterwards, if nobody has taken the room.
- **Cause:** src/core/ledger/link_ledger.cc:217-257: each claim takes a whole victim, and its surplus (900 Mbit/s) serves no other claim. revise_claim (:259) sees only bandwidth that is already free, and no victim has left when the ten Resvs arrive.
- **Test:** `tests/known_issues/scripts/concurrent_requests_preempt_needless_victims.py`, expected to fail.

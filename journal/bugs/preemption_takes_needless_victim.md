# preemption_takes_needless_victim
Status: open; no fix was tried yet
- **Found by:** the tester `tunnels` (a model), on `85f90f3`.
- **Trigger:** small (100) and large (500 Mbit/s) cross a_b (1,000) and b_c (600). Request 500 at priority 0: it lacks 100 on a_b and 500 on b_c.
- **Symptom:** victims [small, large]. small is reported down, and is restored on the same path 20 ms later.
- **Cause:** src/core/ledger/link_ledger.cc:231-240 takes the upstream victims first, and keeps them even if the victims that it then adds suffice alone.
- **Test:** `tests/known_issues/scripts/preemption_takes_needless_victim.py`, expected to fail.

# crossing_preemptions_are_both_refused
Status: open; no fix was tried yet
- **Found by:** the tester `history` (a model), on `85f90f3`.
- **Trigger:** a ring; a-b and c-d each hold 2 x 5 Gbit/s of priority 7. `large` (10 Gbit/s, priority 0) needs a-b then c-d; `small` (5 Gbit/s, priority 1) needs c-d then a-b. Both are sent together.
- **Symptom:** both 409 insufficient_bandwidth; no tunnel is preempted. With 140 ms links, `blocking_links` is empty too.
- **Cause:** src/core/signaling/signaling.cc:188 computes the missing bandwidth from the free bandwidth only, not from what the Path could preempt. So contention_table.cc:32 finds the smaller rival's 5 Gbit/s too little to wait for, and each setup refuses the other.
- **Test:** `tests/known_issues/scripts/crossing_preemptions_are_both_refused.py`, expected to fail.

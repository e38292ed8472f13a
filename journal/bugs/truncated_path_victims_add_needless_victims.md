# truncated_path_victims_add_needless_victims
Status: open; no fix was tried yet
- **Found by:** the tester `history` (a model), on `85f90f3`.
- **Trigger:** no fault. Line a-b-c. 600 tunnels a->c of 10 Mbit/s fill a_b, and fill b_c together with 600 tunnels b->c. A request a->c of 6,000 Mbit/s has priority 0. This is a lead of bugs.md, section 7.
- **Symptom:** 897 victims: all 600 of a, and 297 of b.
- **Cause:** src/core/signaling/signaling.cc:196 lists at most kMaxPathVictimCount (256) claimed tunnels, so b chooses the rest without knowing which lose their path anyway. revise_claim corrects only upstream claims.
- **Test:** `tests/known_issues/scripts/truncated_path_victims_add_needless_victims.py`, expected to fail.

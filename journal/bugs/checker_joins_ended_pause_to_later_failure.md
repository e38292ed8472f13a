# checker_joins_ended_pause_to_later_failure
Status: fixed
- **Found by:** `pomona sim explore`, in one of the 2,000 seeds from 19500000: 19500005.
- **Symptom:** "P3: the standby path of r4/t5 is reported up with 1000 Mbit/s, but r7_r0_7 from r0 reserves 0 Mbit/s for it".
- **Cause:** By the trace and the checker's code. The transit router r0 pauses from 67.32 to 67.95 s, and loses no adjacency. The tail-end pauses at 67.74 s, and two links of the path are cut at 68.07 and 68.80 s.
  r0 releases the hop at 69.545 s, and the head-end reports the loss 1 ms later. That is 1.8 s after the first fault that lasted. But the faults overlap, so `PathChecker::find_defect` counts the 2 s for a missing reservation from r0's pause.
- **On one link:** In seed 21195541, r5 pauses from 47.462 to 49.193 s, and its link is cut one way at 49.191 s. The tunnels are reported down at 49.72 s: 0.53 s after the cut, but 2.26 s after the pause began.
  The checker sees one failure, because the link was never free of faults. By the trace, r5 confirmed on resuming that the link had worked until the cut.
- **Fix:** A pause that ends while both ends have kept the adjacency was no loss of that link, as it already was none if it ended a millisecond before the next fault. The link then counts as lost since its next fault.
  A path counts as broken since its first other fault only if the pause has cost it no adjacency and no reservation. An ended cut still counts, and so does a pause that lasts 2 s.
- **Test:** `CutDuringPauseTest`: one case that the old checker failed, and three late reactions that remain violations. Seed 21396732 failed before the change, and passes with it. The other two seeds had lost their timing.

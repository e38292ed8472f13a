# start_on_saturated_core_is_late
Status: open
- **Found by:** `pomona sim explore`, in one of the 14,000 seeds from 19860000: 19863837. Seed 1114953 shows a [milder case](../repair-batches.md#a-late-start-with-arrival-times) with arrival times.
- **Symptom:** 76 routers start on one core, with no fault. At the audit after 2.2 s none is ready, and most wait "for the topology records of the other routers".
- **Cause:** Not traced. No adjacency is lost.
- **Test:** `tests/known_issues/scripts/start_on_saturated_core_is_late.py`.

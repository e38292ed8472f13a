# start_on_saturated_core_is_late
Status: open
- **Found by:** `pomona sim explore`, in one of the 14,000 seeds from 19860000: 19863837. Seed 1114953 shows a [milder case](../repair-batches.md#a-late-start-with-arrival-times) with arrival times.
- **Symptom:** 76 routers start on one core, with no fault. At the audit after 2.2 s none is ready, and most wait "for the topology records of the other routers".
- **Cause:** The core is busy for the whole time: 7,400 frames take its first 2 s, at the seed's wake-up cost of 135 µs. All links are up after 0.3 s, the routers are ready after 2.4 to 2.8 s, and the databases agree after 3.6 s.
  Seed 70029732 is alike. So no router waits needlessly and P4 holds, but the check allows a start only 2 s. It would take fewer frames to pass it.
- **Test:** `tests/known_issues/scripts/start_on_saturated_core_is_late.py`.

# clock_offset_lengthens_outage
Status: open
- **Found by:** a tester, a model.
- **Symptom:** If the clock of a failed link's end is behind the head-end's, the outage starts early by that offset, up to 1.9 s. With 700 ms, an outage of 3 ms reads 702 ms. The manual asks for synchronized clocks.
- **Cause:** The link's ends date a loss on their own wall clocks, and the head-end cannot tell an offset from a notice that was slow.
- **Fixed:** Offsets of over 1.9 s. They no longer make an old loss seem recent, and the outage still names its link.
- **Considered, not built:** The notice's arrival minus the reported detection delay needs no clock, but it is late by the notice's travel time, which reaches seconds on saturated cores. That would turn real downtime into unknown time for synchronized routers too.
- **Next step:** Measure the offset of each link's far end from the keepalives' echoes, advertise those above 50 ms, and add them up along the path.
- **Test:** `tests/known_issues/scripts/clock_offset_lengthens_outage.py`.

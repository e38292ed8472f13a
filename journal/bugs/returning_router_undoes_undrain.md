# returning_router_undoes_undrain
Status: fixed, before any release
- **Found by:** `pomona sim explore`, in the seeds 58205802, 58301750 and 58303811.
- **Symptom:** A router listed an SRLG's drain again after it had acknowledged the `undrain`.
- **Cause:** The fix of [srlg_drain_lapses_on_joined_link](srlg_drain_lapses_on_joined_link.md). The note of an `undrain` was deleted as soon as no reachable router advertised the drain. A router that had missed the `undrain` then returned,
  was saved as an advertiser, and became unreachable again, so the drain stayed.
- **Fix:** The note stays until the router saves that drain again, or leaves the SRLG.
- **Cost:** A router that has undrained an SRLG, and misses its next drain, keeps that one only while an advertiser is reachable, as in 0.3.0.
- **Test:** `JoinedSrlg.UndrainOutlastsTheReturnOfRoutersThatHaveMissedIt`.

# silent_neighbor_raises_link_too_slow
Status: fixed
- **Found by:** `pomona sim explore`, seed 5036937.
- **Symptom:** A router raised `link_too_slow` for a fast link with a few tunnels.
- **Cause:** Its neighbor was paused, and the router, which ran late itself, extended the lease to almost 3 s. Without acknowledgments the send window filled, so no list of ages was completed.
- **Fix:** The alarm needs a frame from the neighbor within the last second, the longest hold time.
- **Test:** `Exploration.SilentNeighborRaisesNoAlarmForItsLink` in tests/scenarios/faults/exploration_test.cc.

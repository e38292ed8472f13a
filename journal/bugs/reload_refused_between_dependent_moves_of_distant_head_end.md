# reload_refused_between_dependent_moves_of_distant_head_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload got 409 while tunnels of a head-end 60 ms away left one by one, each onto what the last had freed. `config check` had passed it.
- **Cause:** The retries after a move take 1.5 s, but 1.2 s without progress counted as a stall.
- **Fix:** A stall is 2.7 s: those retries and one move. The cost: a true refusal after late progress comes up to 1.5 s later.
- **Test:** `CongestionControlTest.ACapacityDecreaseOutlastsTheRetriesAfterEachMove` in `tests/unit/core/congestion/congestion_control_test.cc`.

# opposite_queue_starves_slow_link
Status: fixed
- **Found by:** a developer (a model), with other seeds of a scenario test.
- **Symptom:** 1,000 restorations over 64 kbit/s took between 16 and 30 s, depending on the seed.
- **Cause:** The queue of the Paths delayed the acknowledgments of the Resvs, which shrank the window of the direction that had no queue.
- **Fix:** The peer's timestamps tell which direction has the queue, and a small window shrinks only for its own. 32 seeds then took at most 24 s. Letting windows also grow by their own direction's delay lost adjacencies on shared bottlenecks.
- **Test:** `WindowQueues.OnlyTheDirectionWithTheQueueShrinks` in tests/unit/core/adjacency/send_window_test.cc.

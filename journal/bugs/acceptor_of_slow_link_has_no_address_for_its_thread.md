# acceptor_of_slow_link_has_no_address_for_its_thread
Status: fixed
- **Found by:** `test_adjacency_outlasts_a_stall_of_the_event_loop_but_not_a_hang`, while an experiment made its links seem slow. No release had the bug.
- **Symptom:** A router whose loop stalled for 2 s lost the slow link that it had accepted, and kept the one that it had dialed.
- **Cause:** The acceptor's liveness thread learned the dialer's address only from the dialer's thread, which sends nothing on a slow link until a loop is late. So the acceptor's thread could neither renew the lease nor offer its ages. The simulator has no addresses.
- **Fix:** The loop passes each address that it learns to the thread.
- **Test:** `RemoteLink.LivenessPathOfTheAcceptorGetsTheAddressThatTheLoopLearns`. With every link forced to be slow, the test that found it failed 4 of 4 runs without the fix, and none with it.

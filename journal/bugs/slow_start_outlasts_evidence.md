# slow_start_outlasts_evidence
Status: open; faster growth cost an adjacency on a shared bottleneck
- **Found by:** a tester, a model. It is what remains of slow_start_takes_repaired_tunnels_down.
- **Trigger:** 200 tunnels on a-b-c-d, and b_c is cut. The bypass b-e-c is idle. Each link has 2 Mbit/s and 100 ms, in a network of 30 links.
- **Symptom:** 23 to 92 tunnels read `unconfirmed` until their repair arrives, so they have a `down` event. `85f90f3` repaired them in time.
- **Cause:** The window of an idle slow link needs several round trips to open, since a router cannot know whether the link shares its bottleneck. The tunnels are broken meanwhile, and P3 forbids reporting them up.
- **Tried**, in the simulator. The last column counts the runs with a lost adjacency, of 96 with 6 to 120 links that share 64 kbit/s for each, and 20 to 150 ms:

  | Growth in a round trip | Unconfirmed of 200 | Of 1,000, at 10 Mbit/s | Shared bottlenecks |
  | --- | --- | --- | --- |
  | Twofold, as it is | 116 | 626 | 0 |
  | Fourfold while the window is full | 0 | 56 | 1 |
  | Fourfold, and closing to four times its use | 0 | 109 | 0, but 1 of 6 instead of none with 33 kbit/s for each and 100 ms |
  | No limit | 0 | 0 | Not run; 3 of the 4 `SharedBottleneck` tests fail |

  A lost adjacency is worse than a late repair, and neither faster growth ends the symptom.
- **Since then:** After the liveness thread and other changes, 200 tunnels passed 5 of 5 runs, and 1,000 at 10 Mbit/s 3 of 3. 1,000 tunnels at 2 Mbit/s still have the symptom.
- **Tried for that case,** in the simulator. Without any limit on its growth, the window still follows the link's rate, and the repairs take 1.4 s while the evidence lasts 1.1 s. So no rule for slow start ends the symptom:

  | Change | Unconfirmed of 1,000 | The last repair, s |
  | --- | --- | --- |
  | None | 745 | 1.9 |
  | An idle window as if only the slow links could share a bottleneck: 6 instead of 30 | 447, and 0 instead of 383 at 10 Mbit/s | 1.5 |
  | No slow start | 361 | 1.4 |
  | The [younger evidence](repaired_tunnel_has_down_event_after_silent_cut.md) of the liveness thread, in the loops too | 744 | 2.2 |
  | That, and the window of 6 links | 353 | 1.7 |

  The second would need a link's measured rate in the topology record, and a new record at each change of it. What could end the symptom is to send the ages of the repaired LSPs' remaining paths ahead of their Splices, in 4 bytes each.
- **Test:** `tests/known_issues/scripts/slow_start_outlasts_evidence.py`, expected to fail.

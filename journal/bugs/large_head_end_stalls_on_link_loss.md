# large_head_end_stalls_on_link_loss
Status: open, with a shorter stall
- **Found by:** a tester, a model.
- **Symptom:** The cut of a link with 200,000 tunnels of one head-end stalled it for over 2 s, and cost a healthy adjacency.
- **Cause:** One slice released and failed every hop, and published, tore down and queued every tunnel.
- **Fix:** A slice releases or fails 4,096 hops and takes 1,024 tunnels down. The other tunnels read as down at once, and their events follow in later slices. A profile then showed two more long passes, over the hops and over the tunnels that await a repair. Each now takes 20,000 in a slice. With 200,000 tunnels, ten times the default limit, three alternating runs stalled for 0.55, 0.30 and 0.38 s before, the first with a lost adjacency, and for 0.30, 0.18 and 0.18 s after. With 20,000 tunnels the stall is 0.01 s.
- **Memory:** a profile showed both remaining passes waiting for memory, above all in the B-tree of tunnels. A hash table now finds a tunnel, and both passes prefetch. On a busy machine, under `perf`, one `-O2` run stalled for 0.27 s before, and three `-O1` runs for 0.18, 0.20 and 0.28 s after, which shows no gain beyond the noise.
  `EvidenceTable::take_changes` also visits every label in each slice while evidence expires, and took most of the CPU time of those 1.2 s.
- **Open:** Finding the tunnels of a lost link, and reporting their expired evidence, are still one pass each. Slicing them was not tried: a read must never show such a tunnel up, and no move may use its lost edge.
- **The last profile,** at `9f1f9339` on a busy machine, had a stall of 0.38 s. About 0.1 s broke the hops and sorted the tunnels. Most of the rest was `HeadEnd::handle_lost_edges`, which makes each tunnel await its repair and opens its outage: about 1 µs for each, mostly waiting for memory.
  Deferring that needs a state for a tunnel that reads up, has an unusable edge, and awaits no repair yet.
- **Test:** `LargeHeadEnd.ReportsAllLostTunnelsDownBeforeItHasTornThemDown` and `LargeHeadEnd.ReleasesTheReservationsOfALostLinkInSeveralSlices` in `tests/scenarios/overload/large_head_end_test.cc`. The two later passes have only the script `tests/known_issues/scripts/large_head_end_stalls_on_link_loss.py`.

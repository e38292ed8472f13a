# slow_declines_leave_link_congested
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a late or distant head-end, a round ended before it had reached the tunnels that could move, and the link stayed congested.
- **Cause:** Only an answer that took over 1.2 s extended the round, and its repeat after 1.5 s started again at a width of one tunnel.
- **Fix:** Every answer extends the round, and the repeat of a running round keeps its width. The cost is that of [returned_link_leaves_link_congested](returned_link_leaves_link_congested.md).
- **Test:** `DistantHeadEnd.IsAskedUntilATunnelLeavesACongestedLink` in `tests/scenarios/steering/late_moves_test.cc`.

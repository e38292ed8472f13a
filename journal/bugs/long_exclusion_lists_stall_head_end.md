# long_exclusion_lists_stall_head_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Requests that exclude 64 SRLGs and 64 groups, on links with as many, stalled their head-end for 0.5 to 0.8 s, and tunnels that crossed it read `unconfirmed`.
- **Cause:** The filter compared two lists pairwise, 8,192 times for each edge, while the search charged a constant.
- **Fix:** Long lists pass through a bit filter first, so the cost is the sum of their lengths.
- **Test:** None fails without the fix, since only the time changes.

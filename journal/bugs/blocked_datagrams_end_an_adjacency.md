# blocked_datagrams_end_an_adjacency
Status: open; nothing tried
- **Found by:** the exploration seed 18235765 on `8ee52fdc`, the only failure of 40,000 fresh seeds.
- **Symptom:** `r0_r1_0` starts to lose all datagrams at 50.57 s, and the lease of `r0` expires at 50.98 s. The stream works throughout.
- **Cause:** not traced. The keepalives should have returned to the stream before that.
- **Test:** `tests/known_issues/scripts/blocked_datagrams_end_an_adjacency.py`.

# late_peer_collapses_send_window
Status: fixed
- **Found by:** running `LateMoves.LetTheFarEndRemoveALink` with other simulator seeds. 8 of 16 failed on `ca65520a`.
- **Symptom:** A head-end with one slice in 150 ms moved 1,500 tunnels in 6.8 to over 12 s, so the reload that waited for them timed out.
- **Cause:** Its neighbor took the waits for a queue, and shrank the window to 2.5 KB. The ages of 1,500 tunnels then left room for 14 Resvs in 300 ms.
- **Fix:** A link that has proven 32 Mbit/s keeps its window while the peer reports a backlog, up to four target delays. All of 10 seeds now take 6.8 s. The first guess, that the head-end's batches last two slices, was true, but flushing in each slice changed little.
- **Test:** `LateMoves.KeepTheirRateAtAnyPhaseOfTheKeepalives`.

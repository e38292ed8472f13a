# full_bottleneck_delays_evidence
Status: fixed
- **Found by:** running `Rates/SharedBottleneck.RestorationOverItKeepsEveryAdjacency/1` with other simulator seeds.
- **Trigger:** A cut moves 2,000 tunnels onto 45 links that share 1 Mbit/s.
- **Symptom:** Restored tunnels read `unconfirmed` for 70 to 190 ms, up to 250 times in one run. No adjacency was lost.
- **Cause:** Each window had 256 bytes, and the headers of setups and acknowledgments filled it. So a list of 66 ages left in parts of 2 to 60, each in a frame with 130 bytes of headers. After a part of 60, the other 6 also waited 680 ms, although the list was to take 750 ms in all.
- **Fix:** A keepalive has room for at least 128 ages, whatever the window says. A full window admits only one keepalive in each interval.

  | Variant | Seeds with the symptom | `LongSlowLinks.EvidenceLeavesRoomForSetups/0` fails |
  | --- | --- | --- |
  | Before | 9 of 12 | 4 of 48 |
  | Shorter intervals between unequal parts | 11 of 12 | Not run |
  | Room for 64 ages | 1 of 12 | 6 of 48 |
  | That, and intervals from the time that remains of a pass | 1 of 24 | 17 of 48: the ages took the window of the setups |
  | Room for 64 ages, and equal parts | 4 of 48 | 5 of 48 |
  | Room for 128, and equal parts | 1 of 48 | 6 of 48 |
  | **Room for 128 alone** | 1 of 48 | 2 of 48 |

- **Limit:** The one seed remains. These links have 22 kbit/s each, a third of the lowest supported rate.
- **Cost:** Up to 20 kbit/s beyond the window of a link.
- **Test:** `SharedBottleneck.RestoredTunnelsStayConfirmedWhileSetupsFillTheWindows`. The scenario that asserted the symptom also counted a broken tunnel's two `down` events, `unconfirmed` and then `link_failure`.

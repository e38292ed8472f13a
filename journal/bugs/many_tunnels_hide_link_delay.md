# many_tunnels_hide_link_delay
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A fast link with 10,000 idle tunnels never advertises that its delay has risen to 120 ms.
- **Cause:** The ages in flight fill half of the send window, so each sample counts as one that has waited.
- **Attempt:** None was built. The liveness thread's round trip would serve, but it sends no list that long, and stops once the new delay makes the link look slow. Not counting the ages would add their transmission time to the delay: 80 ms on a link of 2 Mbit/s. The sample should be the first datagram or frame of a list.
- **Test:** `tests/known_issues/scripts/many_tunnels_hide_link_delay.py` shows the open bug.

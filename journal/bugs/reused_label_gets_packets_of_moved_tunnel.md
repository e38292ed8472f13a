# reused_label_gets_packets_of_moved_tunnel
Status: open
- **Found by:** `pomona sim explore`, in one of about 58,000 seeds: 58314321. It also fails at `f9383c67`.
- **Symptom:** "packets of r0/t12 reach the label 17 of r1, which belongs to r0/t38". Just after their start, r0 moved t12 from the label 17 to 20, and r1 gave 17 to t38 within 3 ms of its release. The violation came 176 ms later.
- **Cause:** Not traced, so the checker may be wrong. Switches drop a frame whose tunnel tag differs from the label's.
- **Test:** `tests/known_issues/scripts/reused_label_gets_packets_of_moved_tunnel.py`.

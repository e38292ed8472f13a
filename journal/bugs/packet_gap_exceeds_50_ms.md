# packet_gap_exceeds_50_ms
Status: open
- **Found by:** a developer (a model), with real packets.
- **Trigger:** one cut takes 20,000 tunnels of one head-end off their path.
- **Symptom:** the packets of those tunnels stop for 0.5 to 1.2 s, on 4 cores of a busy machine at `-O1`. Other tunnels on the same switches had gaps of at most 42 ms.
- **Cause:** the routers alone need 0.1 to 0.4 s for that many tunnels. The changes also overflow the head-end's events, so its forwarder reads the whole table again, and takes 0.57 s of CPU time, mostly in ordered maps.
- **Tried:** [the fix of the deletions](flow_deletions_stall_switch.md) shortened these gaps from 11 s. Hash maps in the forwarder, and events that survive such a burst, are untried. Neither would reach 50 ms at this size.
- **Test:** `tests/known_issues/scripts/packet_gap_exceeds_50_ms.py`. An optimized build had gaps of 310 ms in one run on 8 shared cores.

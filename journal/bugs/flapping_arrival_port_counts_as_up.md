# flapping_arrival_port_counts_as_up
Status: fixed
- **Found by:** a tester, a model, with real packets.
- **Symptom:** A port on which a tunnel only arrives was down for 4 s and up for 0.2 s in turn. That lost 19.7 s of packets, while `check` passed and the availability read 100%.
- **Cause:** The [fix for flapping ports](flapping_port_counts_as_up.md) asks the table, and no entry names its incoming link.
- **Fix:** No verification is reported in the first 5 s of a port's failure. When the port returns, the forwarder verifies at once, and that report omits its link. The router raises the error only if tunnels still arrive there, which they do not after a cut that it has handled.
  Omitting the link for several seconds was rejected: the tunnels that return after an ordinary repair would make the switch unverified.
- **Cost:** After a port's failure, a verification is up to 5 s late. If a cut lasts under 10 s, and a tunnel is back on the link before that report, up to 15 s count as unknown.
- **Test:** `SwitchProgrammerTest.PortThatFlapsWithoutAnEntryIsOmittedFromOneReport`.

# flapping_port_counts_as_up
Status: fixed
- **Found by:** a tester (a model), with real packets.
- **Symptom:** A port that was down for 4 s and up for 0.2 s in turn dropped 94% of the packets, while `check` passed and the availability read 100%. The first seconds of a longer failure counted as up too.
- **Cause:** The forwarder ignored a port for 5 s, because the router handles a cut link by itself, and kept reporting verifications meanwhile.
- **Fix:** While a port is down and an entry that does not linger uses it, no verification is reported. If the port returns after 0.2 s with such an entry, the switch is unverified for 5 s.
- **Cost:** One such flap makes up to 15 s unknown for the tunnels of that switch.
- **Test:** `SwitchProgrammerTest.PortThatDropsTrafficAndReturnsIsAnError`; `PortWhoseTrafficTheRouterHasMovedIsNoError` covers a cut.

# move_loses_packets_after_forwarder_timeout
Status: open
- **Found by:** a developer (a model), with real packets.
- **Trigger:** a forwarder on a tunnel's new path is over 200 ms late during a make-before-break move.
- **Symptom:** the tunnel loses packets until that switch has its flow.
- **Cause:** the router releases the Resv at its timeout, so that a dead forwarder blocks no request and no drain.
- **Tried:** only the loss's visibility is fixed: it counts in `forwarder_timeouts`, and after 2 s the switch reads unverified. In two moves of 20,000 tunnels on 4 busy cores, the three that carried packets lost none.
  Refusing an optional move at the timeout is untried. It needs a new refusal in signaling, and a rule for drains that then cannot finish.
- **A second trigger:** a diverse partner that moves to make room for a restoration waits for no switch (`delays_restoration` in setup_signaler.cc). It loses packets for as long as a switch of its new path lags behind its head-end's, even below 200 ms.
  In 0.3.0 it waited, which held the restoration for 200 ms at each dead forwarder. No variant that serves both tunnels has been tried. `Forwarding.PartnerThatMakesRoomForARestorationStillDropsPackets` is its expected failure.
- **Test:** `tests/known_issues/scripts/move_loses_packets_after_forwarder_timeout.py`. `Forwarding.LateForwarderOfAHeadEndCountsAsATimeout` shows the loss at a head-end.

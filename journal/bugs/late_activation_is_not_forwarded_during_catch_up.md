# late_activation_is_not_forwarded_during_catch_up
Status: fixed
- **Found by:** the exploration seed 9595927, on `c5668b0`.
- **Trigger:** a restarted head-end signals the tunnels of its disk while its request log still catches up. One of them waits for its diverse partner to move, and so becomes active in a later slice than that of its Resv.
- **Symptom:** the LSP is reserved and has its swap and pop entries, but the head-end's table has no push entry, so the tunnel carries no packets until catch-up ends.
- **Cause:** the forwarding table learned of changed tunnels from changed hops and from TunnelEvents. A head-end publishes no event before catch-up, and the late activation changed no hop.
- **Fix:** `TunnelTable` records the changed tunnels for the forwarding table, whether or not it publishes events.
- **Test:** `Forwarding.HeadEndThatIsCatchingUpPublishesALateActivation` in tests/scenarios/steering/forwarding_test.cc.

# down_tunnel_returns_onto_drained_link
Status: fixed
- **Found by:** a model, in the simulator, from a tester's lead.
- **Symptom:** Room was freed on a drained link and on another path. A down tunnel took the drained link, and left it about a second later.
- **Cause:** The record of the other path had not arrived yet.
- **Fix:** A restoration that had found no path asks the owners before it takes a drained one. The cost: one round trip, or 1 s if an owner does not reply. The first attempts after a cut still trust the database.
- **Test:** `StaleDatabase.DownTunnelTakesFreedBandwidthInsteadOfADrainedLink` in `tests/scenarios/admission/stale_database_test.cc`.

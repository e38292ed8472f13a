# truncated_path_victims_add_needless_victims
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request preempted 897 tunnels where 600 sufficed.
- **Cause:** A Path named only 256 of the tunnels that it had claimed, so later links chose others.
- **Fix:** A Path names 32, and the new message ClaimList precedes it with the rest. On links too slow to carry them within 1 s in all, the rest is still omitted, because the setup would otherwise time out. A router of the previous release ignores the message.
- **Test:** `Victims.LaterLinkKnowsMoreUpstreamVictimsThanAPathCarries` in `tests/scenarios/admission/victims_test.cc`.

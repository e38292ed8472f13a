# restart_all_is_refused_on_long_links
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On a chain of links of 90 ms, `router restart --all` stopped after two of four routers, and said that a link lacks UDP. UDP worked.
- **Cause:** A link lacked UDP until its connection had received a datagram. The connection to a neighbor that has just restarted is that new for a round trip, and the command asks the next router at once.
- **Fix:** A connection that resumes an adjacency inherits whether the previous one carried UDP. Like that one, it counts as blocked once 32 datagrams have had no answer.
- **Limit:** A router of 0.3.0 still refuses so, since it checks before its own restart. Restart such routers one at a time, a few seconds apart.
- **Test:** `Restart.OfTheNextRouterMayBeginBeforeADatagramHasCrossedTheNewConnection`.

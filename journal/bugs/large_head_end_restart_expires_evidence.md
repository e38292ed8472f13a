# large_head_end_restart_expires_evidence
Status: open
- **Symptom:** At `-O1` on 2 busy cores, the restart of a head-end with 100,000 tunnels gave each of them an outage. One with 40,000 passed, and [earlier runs](../restart.md#what-failed) with that number failed.
- **Cause:** The export, the read of the store and the import grow with the tunnels, and no evidence flows meanwhile. Nothing refuses a restart for its size.
- **Other slow starts:** On an overloaded machine, idle rings of eight routers that restarted together had outages both with 2% packet loss and without loss. In the second case a start took 3.4 s; the first was not traced.
  That program still closed its store before the handover. One that does not passed 24 rounds with 2% loss.
- **Test:** `tests/known_issues/scripts/large_head_end_restart_expires_evidence.py`.

# lost_segment_after_restart_expires_evidence
Status: fixed
- **Found by:** a developer (a model), when an unrelated change altered the random sequence of a scenario.
- **Symptom:** With 2% packet loss, about one in 2,600 restarts of all eight routers of a ring made a working tunnel `unconfirmed`.
- **Cause:** A resumed connection knows neither the link's rate nor its loss, so ages that accompanied other payload took only the stream. A lost segment then held them, while the restart had already aged the evidence.
- **Fix:** For its first 24 datagrams, a connection sends a small list of ages both ways. Of 240 seeds of the scenario, with 100 rounds each, 9 failed before, and none does now. With the copies at only the neighbor's end, 10 failed.
- **Cost:** At most 24 small datagrams for each connection.
- **Test:** `Restart.OfAllRoutersTogetherOnLossyLinksInterruptsNoTunnel`, whose present seed fails without the fix.

# dead_forwarders_delay_restoration
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a restoration needs its diverse partner to move, over routers with dead forwarders.
- **Symptom:** the outage grows by 200 ms for each.
- **Cause:** every move waited for forwarders.
- **Fix:** a partner's move does not wait while one of its partners is being restored.
- **Test:** `Forwarding.PartnerThatMakesRoomForARestorationDoesNotWait`.
- **Cost:** that partner can lose packets until its new switches have their flows, as a repaired tunnel does.

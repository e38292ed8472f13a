# brief_pauses_delay_detection_on_idle_routers
Status: fixed
- **Found by:** a tester, a model. A regression of `4f159db`.
- **Trigger:** The routers of a machine pause four times for 0.5 s, and are idle afterwards. A link is cut silently 1.5 s later.
- **Symptom:** Its tunnel is restored after 2.4 to 4.1 s, and reads down meanwhile, so P3 holds. `310b2db` took 1.6 to 1.8 s, and without the pauses it takes 0.7 s. After eight pauses of 0.7 s it took 5.9 s (one run).
- **Cause:** The average lag stays above 2 ms for 7 to 9 s after the last late slice. Meanwhile a lease lasts four times the greatest age of its recent renewals, and the replacement of `unconfirmed` tunnels is suspended.
- **Fix:** Every measure of the overload policy ends once no slice has been late for 1 s. [The runs on 4 cores](../overload.md#removing-one-measure-at-a-time) lost no adjacency for it.
- **Test:** `OverloadTest.BriefPausesDelayNoLaterDetection`.

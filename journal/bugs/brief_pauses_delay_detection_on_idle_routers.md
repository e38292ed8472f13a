# brief_pauses_delay_detection_on_idle_routers
Status: open; it is a cost of the longer leases of overload_collapses_network, and no fix was tried
- **Found by:** the tester `credits`, a model. A regression of `4f159db`.
- **Trigger:** The routers of a machine pause four times for 0.5 s, and are idle afterwards. A link is cut silently 1.5 s later.
- **Symptom:** Its tunnel is restored after 2.4 to 4.1 s, and reads down meanwhile, so P3 holds. `310b2db` took 1.6 to 1.8 s, and without the pauses it takes 0.7 s. After eight pauses of 0.7 s it took 5.9 s (one run).
- **Cause:** The average lag stays above 2 ms for 7 to 9 s after the last late slice. Meanwhile a lease lasts four times the greatest age of its recent renewals, and the replacement of `unconfirmed` tunnels is suspended.
- **Why it stays:** The extension must outlast the gaps of an overload, in which a neighbor may still be stalled. Ending it sooner needs the measurements of [overload_collapses_network](overload_collapses_network.md) again.
- **Test:** `tests/known_issues/scripts/brief_pauses_delay_detection_on_idle_routers.py`, expected to fail.

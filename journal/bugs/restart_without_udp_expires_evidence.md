# restart_without_udp_expires_evidence
Status: fixed
- **Found by:** A model, on real processes.
- **Symptom:** A restart on links of 150 ms without UDP gave outages of up to 2.3 s.
- **Cause:** Without restart datagrams the evidence pauses for four round trips, and the check counted one.
- **Fix:** The check counts four on a link that carries no datagrams, so such a restart gets 409.
- **Test:** `Restart.IsRefusedIfALongLinkCarriesNoUdp` fails without the fix.

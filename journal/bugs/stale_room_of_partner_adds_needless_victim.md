# stale_room_of_partner_adds_needless_victim
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse request preempted a tunnel, or its preview got 409, although its partner could move over a link on which a deletion had just freed the bandwidth.
- **Cause:** Only the owners of the tunnel's own obstacles were asked, and that link was too full only for the partner.
- **Fix:** The head-end also asks about the 32 links with the shortest detours that lack the bandwidth of a blocking partner, for up to 8 partners. A diverse refusal or preemption waits for these replies too.
- **Test:** `StaleDatabase.PreviewMovesThePartnerOntoFreedBandwidth` in `tests/scenarios/admission/stale_database_test.cc`.

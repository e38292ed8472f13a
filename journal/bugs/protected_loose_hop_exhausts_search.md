# protected_loose_hop_exhausts_search
Status: fixed
- **Found by:** `pomona sim explore`, in one of the 25,000 seeds from 19830000: 19848090.
- **Symptom:** A request with `protection: standby`, a loose hop and three admin groups gets 503: "the path search reached its effort limit".
- **Cause:** Two paths without a common transit router cannot both pass the hop, but the search for a pair looked for them, and reached its effort limit.
- **Fix:** It returns at once if `explicit_hops` names a transit router.
- **Test:** `Exploration.ProtectedRequestWithALooseTransitHopIsRefused`.

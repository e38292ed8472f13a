# protected_loose_hop_exhausts_search
Status: open
- **Found by:** `pomona sim explore`, in one of the 25,000 seeds from 19830000: 19848090.
- **Symptom:** A request with `protection: standby`, a loose hop and three admin groups gets 503: "the path search reached its effort limit".
- **Cause:** Not traced beyond the message, which says that both paths would share the loose hop's router. Two paths without a common transit router cannot both pass it, so the search may be enumerating
  a case that could be decided at once. Other searches reach this limit only in far harder cases, so the checker allows no such timeout.
- **Test:** `tests/known_issues/scripts/protected_loose_hop_exhausts_search.py`.

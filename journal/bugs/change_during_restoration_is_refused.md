# change_during_restoration_is_refused
Status: fixed
- **Found by:** `pomona sim explore`, in one of the 25,000 seeds from 19830000: 19837619. It fails at `b2f1ab3d` too; earlier commits were not tried.
- **Symptom:** "P2: a path had room throughout for the request for r1/t2 with 800 Mbit/s, refused after 683 ms".
- **Cause:** The saved tunnel's restoration waited 120 ms for a victim on the head-end's only other link. A ledger refuses the other LSPs of a claimant, so the request used up its three further attempts
  on that link, and the link stayed excluded. Our first guess, a stale report of a shortage, was wrong.
- **Fix:** Refusals do not count toward that limit while the tunnel's reroute is being signaled. The request's timeout bounds the attempts.
- **Test:** `Exploration.OwnClaimDoesNotRefuseARequest`.

# branch_limit_times_out_small_search
Status: fixed
- **Found by:** `pomona sim explore`, seeds 70217573 at `e62ceae3` and 70405229 at `f3dcc999`.
- **Symptom:** Among 6 routers, a protected request with a diverse partner got 503 for the search's effort limit, where 409 was right.
- **Cause:** The search ended after 128 branches, far below the effort that bounds its time. Overlapping SRLGs need several hundred to prove that no three diverse paths exist.
- **Fix:** The limit is 1,024 branches. The limit of the effort is unchanged, and so is the longest search. The problem is NP-hard, so larger cases still get 503.
- **Test:** `ProtectedRequest.GetsAVerdictAmongManyOverlappingSrlgs`.

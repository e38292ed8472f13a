# checker_finds_no_cause_for_poll_timeout
Status: fixed
- **Found by:** `pomona sim explore`, seed 21192443.
- **Symptom:** "P2: no fault explains the error timeout of a write of r10/t33".
- **Cause:** The checker was wrong. For the request's 5 s, each silent failure in a ring cut off the router that would have reported the previous one. The head-end's database kept 33 routers, of which it reached about 12, so no poll could confirm the refusal,
  and 503 is the documented answer. The checker accepted that if the error named an owner, but did not know the error that names the poll.
- **Fix:** The timeout of a poll is explained only if a link that failed in the 2 s before the reply has cut a router off from the head-end.
- **Test:** `Exploration.HiddenFailuresExplainTheTimeoutOfAPoll` and `HistoryTest.OnlyARecentlyUnreachableRouterExplainsTheTimeoutOfAPoll`.

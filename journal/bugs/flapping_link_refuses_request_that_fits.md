# flapping_link_refuses_request_that_fits
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A request got 409 `unreachable` although its only link had been repaired and had room.
- **Cause:** A flapping link is held down for up to 3 s, a request waits at most 2 s for a path, and the link's owner confirmed that the link was down.
- **Fix:** The owner's reply to a ledger query tells when the link works in both directions and only its damping remains. That confirms no refusal for 3.5 s after the request's arrival. A link that is still held down then has failed since, which justifies the 409.
  A poll does not show this state, so the head-end also asks the owners of the unstable links among its obstacles.
- **Rejected:** Counting such a link as live, in queries and polls: one flapping link anywhere would then delay every refusal. A wait of 3.5 s wherever an unstable link is down: that delays the refusals behind a link that is really cut, for minutes.
- **Wrong first version:** It had no limit. In exploration, a link failed late in a request's 5 s, and turned its refusal into a 503.
  It also put the state into the link's digest. A tester, a model, showed with `flapping_stub_link_delays_refusals` that an unrelated link then delayed a refusal to 3.5 s, and made it a 503 at a head-end of 0.3.0. The state is now an added field, and counts only for an obstacle.
- **Cost:** A preview or a refusal takes up to 3.5 s while such a link is in its way. An owner of 0.3.0 confirms as before.
- **Test:** `DampedLink.*` in `tests/scenarios/admission/stale_database_test.cc`, with queries and with a poll.

# refusal_waits_for_owner_that_is_cut_off
Status: fixed
- **Found by:** fault exploration, seed 9578239.
- **Symptom:** A request without a path got a 503 that named its own head-end as the router that had not confirmed the refusal.
- **Cause:** The head-end waited the whole resend interval of 300 ms for an owner that a link failure had cut off meanwhile. It listed the obstacles again only at the request's deadline.
- **Fix:** A link that fails or returns ends the wait, within the 50 ms between two checks.
- **Test:** `TimeoutOfARefusal.DoesNotFollowFromAnOwnerThatALinkFailureHasCutOff`.

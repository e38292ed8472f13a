# refusal_rests_on_ended_shortage
Status: fixed
- **Found by:** a model, reading the cost of the fix for [timeouts in a burst](full_network_burst_times_out_requests.md).
- **Symptom:** A request got 409 after 4 s, although a path had had room for the last second, and the head-end's database showed it.
- **Cause:** After half of its timeout, a request excluded every link whose owner had ever reported a shortage to it, and never asked again.
- **Fix:** That rule is deleted, so a late refusal needs the same confirmation as an early one. A variant kept the exclusion, and asked again whenever a hint contradicted a reply of more than a round trip ago. It had more timeouts than the deletion, because each hint of room then costs a query before its attempt.
- **Cost:** In a simulation of [churn on long links](churn_on_long_links_times_out_requests.md), 79 of 2,652 calls timed out instead of 57 of 2,705, and 103 of 2,680 with the variant.
  With 60 routers on one core, the [burst in a full network](full_network_burst_times_out_requests.md) had 928 timeouts instead of 216, in one run each, before later changes.
- **Test:** `TimeoutOfARefusal.DoesNotMakeAnEndedShortageFinal`.

# wait_for_partner_ends_before_its_second_attempt
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On paths of 600 ms, a reload put two diverse tunnels into one SRLG while one was being resized. The other went down for 1.5 s.
- **Cause:** The wait of [resize_of_partner_takes_diverse_tunnel_down](resize_of_partner_takes_diverse_tunnel_down.md) ended after 2 s. The partner's first attempt breaks the diversity, so its resize takes two round trips.
- **Fix:** The wait lasts up to 3 s, two round trips of the longest permitted path. The tunnel stays that long on the path that breaks its constraint.
- **Test:** `LongLinks.TunnelThatBreaksItsDiversityWaitsForTheSecondAttemptOfItsPartner` in `tests/scenarios/admission/stale_database_test.cc`.

# new_link_refuses_request_at_once
Status: fixed
- **Found by:** the tester `journeys`, a model.
- **Symptom:** A request got 409 `max_hops` at once, although both ends of the new link that it needed reported it up. The head-end was 450 ms away.
- **Cause:** A request that no empty path could hold was refused as soon as the owners of the rejected links had replied. A link that the database lacks has no owner to ask.
- **First fix:** That refusal waited until a record could have arrived from the farthest router, by the declared delays. The same wait for previews was undone: see [refused_previews_slow_dry_run](refused_previews_slow_dry_run.md). It also failed on links that are slower than they declare, and missed that a router holds back the record of a new link for up to 1 s while another of its links is down.
- **Fix:** A link that opens a path has an end on each side of the obstacles. So a refusal, also of a preview, queries every router of the smaller side, and each reply's digest covers the owner's live adjacencies instead of its record. No wait remains: the refusal of a request above the capacity of a diamond takes 0.09 ms in the simulator instead of 66 ms.
- **Cost:** 3,000 previews at 20 head-ends of `pomona-60`, 64 at a time, on 4 cores of a busy machine, one run each. 0.2.1 was built with `-O2`, and the fix with `-O1`. A bound leaves no cut, so the first version queried all 60 routers for each refusal. It now queries those within half of the bound from either end.

  | Previews | Refused | 0.2.1 | First version | Now |
  | --- | --- | --- | --- | --- |
  | Above every capacity | 3,000 | 2.1 s | 2.5 s | 3.8 s |
  | `max_hops` 1 | 2,825 | 2.0 s | 12.1 s | 3.6 s |
  | `max_delay_us` 4,000 | 2,654 | 1.9 s | Not run | 6.0 s |

- **Rejected:** Querying all routers, which is about 600 multi-hop messages for each refusal. Comparing the digest of the whole topology with the tail-end alone, which misses a link that is far from both.
- **Limit:** If the smaller side has over 64 routers, as for a cut through the middle of a large network, the head-end queries the tail-end and up to 64 routers with a down link, and also waits for the declared flooding delay, now for previews too. There a link that is slower than it declares can still outlast both.
- **Test:** `NewLink.*` in `tests/scenarios/admission/stale_database_test.cc`, and `tests/unit/core/paths/obstacles_test.cc`. Two tests in `requests_test.cc` demand the refusal within 1 ms again.

# new_link_refuses_request_at_once
Status: fixed
- **Found by:** a tester, a model.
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

- **Shared queries:** A query confirms only what arrived before it left, so previews shared one only within a slice. Previews that arrive within 2 ms after a query now start together. The table counts query messages, and virtual time, for 1,000 previews in the simulator on the links of `pomona-60`. They ran 64 at a time, between random routers, each up to 2 ms after a reply; one seed.

  | Head-ends | Previews | No batches | 2 ms (chosen) | 10 ms |
  | --- | --- | --- | --- | --- |
  | 1 | Above every capacity | 689 in 178 ms | 30 in 69 ms | 18 in 181 ms |
  | 1 | `max_hops` 1 | 1,576 in 217 ms | 892 in 235 ms | 732 in 371 ms |
  | 1 | `max_delay_us` 4,000 | 9,548 in 164 ms | 3,136 in 179 ms | 1,464 in 311 ms |
  | 20 | Above every capacity | 976 in 178 ms | 826 in 188 ms | 479 in 262 ms |
  | 20 | `max_hops` 1 | 1,730 in 237 ms | 1,669 in 239 ms | 1,386 in 318 ms |
  | 20 | `max_delay_us` 4,000 | 10,612 in 190 ms | 9,760 in 195 ms | 8,256 in 264 ms |

  With 20 head-ends, each has only about three previews at a time, to different tail-ends, so there is little to share, and the first table's cost remains. Requests that wait for a path already shared their queries for 100 ms.
- **Rejected:** Querying all routers, which is about 600 multi-hop messages for each refusal. Comparing the digest of the whole topology with the tail-end alone, which misses a link that is far from both.
- **A limit of 64 left a hole:** If the smaller side had over 64 routers, the head-end queried the tail-end and up to 64 routers with a down link, and waited for the advertised flooding delay. A link that is slower than it advertises can outlast both. A link advertises its measured delay only after that has exceeded twice the declared one plus 5 ms for 10 s, so a smaller error lasts. Only previews, and requests that no empty path could hold, are exposed: any other request waits 2 s.
  The tail-end's reply must be faster than the record, so the reproduction has a short route to it, and slow links on both sides of the new one. In the simulator and on real processes, a preview and a request got 409 with a side of 65 routers, and a path with 64. In the simulator, 65 routers with true delays also got the path.
- **Last fix:** The limit and the wait are gone, because a right answer counts for more than a cheap refusal. Each query needs a path search, so queries now draw on the slice's budget. The table shows what one refusal costs on `pomona-600`, computed from the topology for 200 random pairs: a query and a reply for each router, over shortest paths. With the limit, it queried the owners of at most 32 links, and the tail-end.

  | Refusal | Pairs with a side over 64 | Their mean side | Messages on links |
  | --- | --- | --- | --- |
  | `max_hops` one below the least possible | 46% | 135 | 1,741 |
  | `max_delay_us` just below the least possible | 80% | 245 | 3,100 |
  | No cut and no bound, as with explicit hops or diversity | All | 599 | 8,985 |

  A longer wait would only move the threshold. Not tried: a router reports a new link as up only once the whole network has acknowledged its record. That costs messages for each new link instead of each refusal, but flooding has only acknowledgments between neighbors, and a cold start would cost N² messages.
  Also not built: one query along a tree, with replies that are summed on the way back. It would need about 1,200 frames instead of about 4,000 (estimated), but all routers would have to agree with the database at one moment, so a flapping link anywhere could turn a 409 into a 503.
  At 6,000 routers the worst refusal costs ten times the searches and twenty times the messages (estimated), so that tree may pay there.
- **Test:** `NewLink.*` in `tests/scenarios/admission/stale_database_test.cc`, and `tests/unit/core/paths/obstacles_test.cc`. Two tests in `requests_test.cc` demand the refusal within 1 ms again. `PathPreviews.BurstOfRefusedPreviewsSharesItsQueries` counts the queries. `NewLink.AdmitsARequestAndAPreviewAmongManyRouters` fails with the limit.

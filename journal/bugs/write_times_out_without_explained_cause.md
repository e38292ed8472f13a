# write_times_out_without_explained_cause
Status: open
- **Found by:** `pomona sim explore`, in one of the 100,000 seeds from 21300000: 21394185. It also fails at `96cb9b64`.
- **Symptom:** "P2: no fault explains the error timeout of a write of r37/t19". The 503 says that r65 has not confirmed that its link has no room.
- **Cause:** Not traced. The request's 5 s overlap kills, a pause and silent cuts at other routers, so the answer may be right and the checker wrong.
- **Test:** `tests/known_issues/scripts/write_times_out_without_explained_cause.py`.
- **Since then:** the first seed has passed and failed again, as the timing changed. It fails at `51b06fb5`.
- **A second seed:** In 21192443, each silent failure in a ring cuts off the router that would have reported the previous one, for the request's 5 s. The 503 names the topology poll.
- **A third seed:** 58202235, for a write of r1/t22. A claim on the head-end's own link stalled behind a queue of 477 ms, so this is the checker's error below, whose fix makes it pass at `9c0b7c71`.
- **Attempt:** The checker excused that 503 if a link failure in the 2 s before the reply had cut a router off. A reviewer, a model, found that this could hide a stalled poll,
  or a broken fallback from polls to queries, so it was reverted. Why that fallback gave no verdict in this seed, with 33 routers, is not traced.
- **One cause, fixed:** [recorded_cut_awaits_lost_owner](recorded_cut_awaits_lost_owner.md).
- **One error of the checker, fixed:** In 70301087 at `9c0b7c71`, a queue of 422 ms stalled another request's preemption on the link that the 503 names, so its owner could not tell whether room would remain. The checker now accepts a 503 whose named link had a claim during the request, and was impaired at or after that claim.
- **A fourth seed:** 70304712 at `9c0b7c71`, among 78 routers. The named link's far end is paused, and the link is then cut, during the request.
  That request had `max_hops` 1 and a tail-end that was cut off, yet its refusal waited for 39 routers, among silent failures every 0.6 s. Only the routers and links within the bound are now asked, and the seed passes.
  Tests: `SideEdgesTest.OfADestinationThatIsCutOffAreThoseWithinTheBound` and `SideEdgesTest.ObstacleBeyondMaxHopsIsOmitted`.
- **Two more forms:** In 70520625 at `9c0b7c71`, two requests reserve nothing in their 5 s while queues of 218 ms stall other setups. They may wait behind one of those at their first link, which was not confirmed. In 70611989 at `f9cdaaae`, a request excludes an [unknown group](new_group_is_unknown.md) while paused routers and cuts fail every poll. In 70618311, queues of 341 ms on eight links do so. That 503 is right, and the checker has no rule for it.
- **A fifth seed, which the script now uses:** 86010878 is like the second. In a ring, a further silent failure hits the edge of the head-end's partition every 0.1 to 0.7 s for the whole request, so every poll crosses one that is not yet detected.
  No router can then know whether the tail-end is reachable, and the 503 is right. The checker still reports it: an exemption must prove that no poll could complete, and that was not built.

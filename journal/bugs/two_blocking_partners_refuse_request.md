# two_blocking_partners_refuse_request
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two backups of one primary share a path, and both have another one. A change of the primary that needs their path got 409 `diversity`. After a cut, the primary stayed down.
- **Cause:** A setup searched for the move of one partner at a time, and a refused request could undo one such move.
- **Fix:** `find_diverse_set` replaces the search for each partner by one search for all. It chooses the tunnel's path without its idle partners, and then a path for each partner that shares a risk with it. It branches on a risk that stays shared, and on a link that the moved partners would overbook together. A setup keeps a list of displacements, so a refusal moves all of them back. `find_diverse_pair` is now the case of one partner.
- **Cost:** The first version searched twice in each step, with and without the partners' bandwidth: 82 searches in `HeadEndMoves.TunnelWithManyPartnersOnItsLastPathTriesToMoveNone`, which allows 49. The second search now runs only if a partner's link is too full for the tunnel, and a branch that restricts only a partner reuses the tunnel's path.
- **Wrong first version:** `DiverseSetTest`, which enumerates all paths, showed missed solutions in 7 of 3,000 networks. The search excluded a full link in both directions, and it gave up a branch in which a partner had no other path, although that partner could stay.
- **Not covered:** A partner cannot take the path that the tunnel itself still has, nor bandwidth that another moving partner has yet to release. Make-before-break forbids both.
- **Test:** `SeveralPartners.*` in `tests/scenarios/steering/diverse_partner_test.cc`.

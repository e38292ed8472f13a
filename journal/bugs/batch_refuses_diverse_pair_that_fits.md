# batch_refuses_diverse_pair_that_fits
Status: open; no fix was tried yet
- **Found by:** the tester `verdicts` (a model), on `72f6770`.
- **Trigger:** no fault, empty network. One batch adds a primary and then its backup with `diverse_from`. The backup's shortest path blocks the primary: the primary has `max_hops`, or the topology is a trap.
- **Symptom:** after 2 s, the primary gets 409 ("max_hops 1; the least possible is 2" beside an empty direct link, or `diversity`), and the backup gets 400. It depends on the hashes of the names, so half of all pairs fail, and a repeat fails too.
- **Cause:** both setups start at once, and SetupEngine orders them by priority, bandwidth and ID, so the backup may search first. It then holds an uncommitted LSP until the primary's verdict (Phase::kAwaitingPartner, RequestHandler::finish_setup in src/core/tunnels/request_handler.cc). The primary must be diverse from that LSP, and cannot move it, because select_partner_move (path_selector.cc) needs partner.is_idle(). Each waits for the other until the primary's deadline.
- **Test:** `tests/known_issues/scripts/batch_refuses_diverse_pair_that_fits.py`, expected to fail.

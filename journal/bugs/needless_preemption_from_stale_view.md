# needless_preemption_from_stale_view
Status: open for lost replies, and for a notice that predates a release
- **Found by:** a model, reading the journal.
- **Symptom:** A setup preempts, or a tunnel goes down for lack of a path, although a path has room.
- **Cause:** The head-end uses its database once ledger replies have been missing for 1 s, or if a notice predates a release.
- **Fix:** The wait now covers the network's round trip, so the reply of a distant owner counts.
- **Test:** None of its own.

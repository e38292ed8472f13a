# preview_refuses_while_partner_is_resized
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A preview got 409 `diversity` while the partner that had to move was being resized. The same PUT got 201.
- **Cause:** The search skips a partner that has a second LSP. A request is woken later, but a preview is not.
- **Fix:** A preview assumes that such a partner can move, with its saved request.
- **Test:** `LongLinks.PreviewMovesAPartnerThatIsBeingResized` in `tests/scenarios/admission/stale_database_test.cc`.

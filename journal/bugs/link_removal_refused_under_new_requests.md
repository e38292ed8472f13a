# link_removal_refused_under_new_requests
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload that removed a link was refused while a client added tunnels toward the router.
- **Cause:** Only the outgoing direction stopped admitting.
- **Fix:** During the removal, the router refuses Paths that arrive on the link.
- **Test:** `MandatoryMoves.LinkThatIsBeingRemovedAdmitsNoArrivingTunnel` in `tests/scenarios/steering/moves_test.cc`.

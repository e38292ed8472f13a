# link_failure_during_restart_has_wrong_cause
Status: open
- **Found by:** `pomona sim explore`, in one of the 14,000 seeds from 19810000: 19821172.
- **Symptom:** "nothing explains that r0/t9 lost its path by constraint_violation". The tunnel has no constraint, and it is rightly down.
- **Cause:** Only partly traced. The tail-end crashes and returns just before the head-end's handover. The new process ends the adjacency and releases the hop at once, but reports no `link_failure`.
  70 ms later a constraint move takes the tunnel down. `PathSelector::may_keep_lsp` treats every rejection of a path as a violated constraint, so the review probably saw the failed link first.
- **Untried:** Finding why the imported LSP got no loss from its hop, and giving a rejected link that is down the cause `link_failure`.
- **Test:** `tests/known_issues/scripts/link_failure_during_restart_has_wrong_cause.py`.

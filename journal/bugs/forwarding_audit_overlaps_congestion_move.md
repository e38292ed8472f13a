# forwarding_audit_overlaps_congestion_move
Status: fixed
- **Found by:** the exploration seeds 9163419 and 9122751, on `d40cba0`.
- **Trigger:** congestion relief retries after 20 s, and moves a tunnel just after the stability window, while the simulated switches are audited.
- **Symptom:** "the events of r0 do not add up to its forwarding table", labels that lead over the old path, and entry counts that differ.
- **Cause:** the checker, not the routers. The audit queries one router after another, and assumed that nothing changes meanwhile. In 9163419 it compared the tables with switches that had not yet programmed the move. In 9122751 it counted the old path's 12 entries at the head-end, and the new path's 11 at the other routers.
- **Fix:** An audit is repeated, up to 3 audits in all, if each of its mismatches concerns only tunnels that congestion relief moved and whose entries changed during the audit or the 4 s before it. Any other mismatch is reported from the first audit. An audit without a mismatch takes no more time, so passing seeds keep their traces. The first fix repeated the audit after any congestion move within 4 s, of any tunnel and even after the audit, and so missed a wrong entry that a later move replaced. Entries are now also counted for each tunnel, so that two errors cannot cancel.
- **Test:** `Forwarding.AuditDuringACongestionMoveReportsNoViolation`, `Forwarding.AuditBeforeACongestionMoveReportsAnEntryThatTheMoveReplaces` and `Forwarding.AuditDuringACongestionMoveReportsAStaleEntry` in tests/scenarios/steering/forwarding_test.cc.

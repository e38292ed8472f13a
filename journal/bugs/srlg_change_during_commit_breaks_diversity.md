# srlg_change_during_commit_breaks_diversity
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two diverse tunnels stayed up in one SRLG that a reload had extended during the commit of a resize.
- **Cause:** The new path was activated for a tunnel without constraints, whose review checked nothing.
- **Fix:** Every review checks the path, and passes a shared risk on to the partner that requires the diversity.
- **Test:** `MergedRisks.DuringTheCommitOfAResizeMoveThePartnerAfterwards` in `tests/scenarios/steering/diverse_partner_test.cc`.

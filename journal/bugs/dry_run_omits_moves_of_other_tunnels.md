# dry_run_omits_moves_of_other_tunnels
Status: open
- **Found by:** the tester `gateway`, a model, in 5 of 785 random tables on nearly full networks.
- **Symptom:** The exit status of `apply --dry-run` differs from that of the real run, in either direction.
- **Cause:** By reading the five cases: rows competed with each other, a deletion or a decrease let another tunnel leave a drain or move, or a row needed the move of its partner's partner. The dry run models none of these, and most are races. It also assumes that a down tunnel of the row's head-end returns before the row; on a loaded machine it lost that race in 3 of 7 runs, and the real run created the row that the dry run had refused. A warning names such a row.
- **Fix:** None was tried. The output and the manual say when the real run can differ.
- **Test:** tests/known_issues/scripts/dry_run_omits_moves_of_other_tunnels.py, an expected failure.

# dry_run_refuses_row_that_overtakes_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a renamed tunnel that the real run created, ahead of a down tunnel of another head-end.
- **Cause:** The fix of dry_run_counts_bandwidth_that_down_tunnel_takes let every down tunnel go first. Another head-end learns of the room only from a bandwidth record, so it races with the row.
- **Fix:** A row is refused only if its own head-end's down tunnels leave it no path. If only those of others do, it passed with a warning that named the race. Since [dry-run-model](../dry-run-model.md) the real run waits for the down tunnel, so both runs refuse the row.
- **Test:** `test_apply_leaves_freed_bandwidth_to_a_down_tunnel_of_another_head_end` in tests/lab/test_command_answers.py.

# restore_dry_run_reports_tunnel_down_on_drained_link
Status: open; no fix was tried yet
- **Found by:** the tester `planner` (a model), on `85f90f3`.
- **Trigger:** a backup's tunnel whose only path has a drained link; the drain is in force.
- **Symptom:** the dry run lists it as "SAVED BUT DOWN"; the real restore brings it up.
- **Cause:** src/cli/tunnel/change_requests.cc `PreviewFactory::make_request` previews a restore as a plain request, which may not use a drained link, and has no old path.
- **Test:** `tests/known_issues/scripts/restore_dry_run_reports_tunnel_down_on_drained_link.py`, expected to fail.

# drain_dry_run_crashes_when_not_exact
Status: fixed
- **Found by:** the script of [drain_dry_run_hides_silent_router](drain_dry_run_hides_silent_router.md), which failed in some runs.
- **Symptom:** The text output of a `drain --dry-run` that is not exact ended with SIGSEGV, or gave the wrong reason.
- **Cause:** It read the field `unanswered` from a copy of the document that lacks it, which is undefined behavior for a constant JSON object.
- **Fix:** It reads the document that `print_answers` passes.
- **Test:** `test_predictions_name_a_transit_router_that_was_not_read` in `tests/lab/test_incomplete_view.py`, and `test_drain_of_a_router_counts_a_transit_setup_that_holds_only_a_claim` in `tests/lab/test_drains.py`. Each expects one of the two reasons.

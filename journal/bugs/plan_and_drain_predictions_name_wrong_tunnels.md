# plan_and_drain_predictions_name_wrong_tunnels
Status: fixed
- **Found by:** a developer, a model.
- **Symptom:** In a shortage, `plan` and `drain --dry-run` gave a count and a list that differed widely from what happened, although neither was called exact.
- **Cause:** The count was that of one order of a race.
- **Fix:** Both now also give the range of the count. Measured again with `prediction_error workloads/pomona-600`, one run each:

  | Conduit | Cut: listed, real, in both | At risk | Down, but not at risk | Drain: listed, real, in both |
  | --- | --- | --- | --- | --- |
  | 225 | 147, 109, 99 | 1,398 | 0 | 254, 184, 67 |
  | 227 | 29, 3, 0 | 2,679 | 0 | 257, 69, 14 |
  | 123 | 0, 1, 0 | 293 | 0 | 0, 1, 0 |
  | 6 | 4, 2, 0 | 756 | 0 | 0, 1, 0 |

  None was called exact. The ranges are wide, and the nominal lists are no better than before.
- **Test:** `test_counts_that_a_race_decides_are_ranges` in tests/lab/test_planning.py.

# failed_output_exits_with_zero
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A command whose output went to a full disk exited with 0.
- **Cause:** Nothing read the state of standard output.
- **Fix:** `Application::run` checks it after every command, prints a message and returns at least 1. `events --follow` stops.
- **Test:** `test_a_failed_write_of_the_output_fails_the_command` in `tests/lab/test_preconditions.py`.

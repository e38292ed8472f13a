# kill_after_rehearsal_ends_router
Status: open for a program that ends although its file has passed the rehearsal. Fixed for a file that is replaced meanwhile
- **Found by:** a model, by reading.
- **Symptom:** A new program that passes its rehearsal, and is then killed or ends before it reads the handover, ends the router with its tunnels.
- **Cause:** Only the new program itself can return to the previous one. This is the remainder of [restart_on_corrupt_database_ends_router](restart_on_corrupt_database_ends_router.md).
- **Fix:** The likeliest trigger was an installation between the rehearsal and the handover, which can be seconds apart: the router then executed a file that nothing had checked. It now compares the file's inode, size and modification time, and runs on with a `restart_error`.
- **What remains:** SIGKILL, a wrapper that behaves differently on its second run, and a shared library that changes in between. The new program is the router's only process, so nothing is left to react.
  A second process that takes over would have another ID, and systemd ends a unit with its main process.
- **Test:** The last case of `test_a_start_that_fails_returns_to_the_previous_program` fails without the fix. `tests/known_issues/scripts/kill_after_rehearsal_ends_router.py` shows the open case.

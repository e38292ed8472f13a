# kill_after_rehearsal_ends_router
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A new program that passes its rehearsal, and is then killed or ends before it reads the handover, ends the router with its tunnels.
- **Cause:** Only the new program itself can return to the previous one. This is the remainder of [restart_on_corrupt_database_ends_router](restart_on_corrupt_database_ends_router.md).
- **Tried:** Nothing yet.
- **Test:** None.

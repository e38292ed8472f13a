# recovery_move_reads_as_reoptimization
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A tunnel that gives way to a down tunnel reports the cause `reoptimization`, also if its new path is no shorter.
- **Cause:** The [return to an earlier path](../earlier-paths.md) has no cause of its own.
- **Tried:** Nothing yet.
- **Test:** None.

# background_thread_inherits_urgent_priority
Status: fixed
- **Found by:** a model, in the threads of a router that had resumed from a pause. No release had the bug.
- **Symptom:** Three background threads kept nice −10, so their work would run before the event loops of all routers.
- **Cause:** Such a thread starts with its first job, and inherits the loop's priority. The liveness thread had just raised that.
- **Fix:** The thread takes the priority that the loop had when it created the worker.
- **Test:** `BackgroundWorker.InheritsNoRaisedPriority`, which needs `CAP_SYS_NICE`.

# retired_generation_displaces_sessions_of_successor
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The machine of a retired router booted again. It kept displacing the replica sessions of the new router of its name, whose writes got 503 now and then.
- **Cause:** Only a ready router left the sessions to a successor.
- **Fix:** A higher generation also supersedes one that is catching up. Cost: after a misplaced data directory has caused that, the router needs a restart.
- **Test:** `LowerGenerationLeavesTheSessionsToItsSuccessor` in tests/unit/core/request_log/copy_identity_test.cc.

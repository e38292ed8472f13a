# replicas_keep_retired_routers_copy
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The replicas of a removed router keep its saved requests on disk and in memory.
- **Cause:** Only the owner's notice erases a copy, and a removed router sends none.
- **Fix:** `router erase-log --accept-data-loss` orders every router to erase its copy, and so does `lab apply --accept-data-loss`. Nothing is
  erased without consent, since a replica cannot tell a retired owner from a dead one, and `config generate` reinstates a router that was left
  out by mistake. A connected owner's copy is refused, and the remaining header keeps a returning owner from starting empty.
- **Test:** tests/lab/test_retired_log.py and tests/unit/core/request_log/copy_erasure_test.cc.

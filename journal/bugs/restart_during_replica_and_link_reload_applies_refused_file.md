# restart_during_replica_and_link_reload_applies_refused_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restart during a reload that changed links and replicas applied the file.
- **Cause:** The first fix of `restart_during_reload_applies_refused_file` left such reloads out.
- **Fix:** It covers every reload that changes links.
- **Test:** `test_a_crash_before_the_verdict_does_not_apply_the_file[True]` in `tests/lab/test_daemon.py`.

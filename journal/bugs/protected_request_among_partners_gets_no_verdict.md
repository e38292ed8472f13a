# protected_request_among_partners_gets_no_verdict
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A protected request with several diverse partners got 503 instead of a refusal.
- **Cause:** The search for a pair tried the combinations of partner moves until it reached its effort limit, although the topology had too few disjoint paths for any of them.
- **Fix:** The search first counts the disjoint paths (`count_disjoint_paths`), and skips the combinations that need more.
- **Test:** The finder's script, on real processes.

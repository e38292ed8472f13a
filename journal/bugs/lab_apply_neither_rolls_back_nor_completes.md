# lab_apply_neither_rolls_back_nor_completes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a refused change that also replaced a link, neither topology could be applied.
- **Cause:** The rollback restored the old link and removed the new one in a single reload, and left files that the routers did not run.
- **Fix:** A rollback takes the steps of a change, whose first now also raises bandwidths. A refused file is replaced with the previous one.
- **Test:** `test_rollback_returns_a_tunnel_from_the_link_that_replaced_its_only_one` in tests/lab/test_lab_apply.py.

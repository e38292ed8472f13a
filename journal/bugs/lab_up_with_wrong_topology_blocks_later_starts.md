# lab_up_with_wrong_topology_blocks_later_starts
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After one `lab up` with a much smaller topology, the lab never started again.
- **Cause:** The failed start saved a plan and files in which a router had lost two replicas.
- **Fix:** `lab up` refuses such a topology before it changes a file.
- **Test:** `test_lab_up_without_two_replicas_of_a_router_changes_nothing` in tests/lab/test_lab_apply.py.

# removed_link_drains_its_working_replacement
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An operator drains a link, adds a parallel one, and then removes the drained link. The parallel link becomes drained: its tunnels leave, requests get 409 `drained`, and `check` passes.
- **Cause:** A drain follows a renamed link. `DrainTable::is_renamed_drain` takes each link to the same neighbor for the new name, unless that link existed when the drain was saved.
- **Fix:** While the drained link is configured, the router keeps the saved list of its parallel links current. An earlier attempt at that had lost the drain of a link that `lab apply` renames, since it added the new name first. It now renames a drained link in one reload, as a rollout does.
- **Cost:** `lab apply` refuses to rename a drained link whose tunnels have no other path.
- **Test:** `test_removal_of_a_drained_link_leaves_its_replacement_in_service` and `test_drain_covers_a_renamed_link_but_not_its_parallel_one` in tests/lab/test_drains.py.

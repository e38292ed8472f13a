# removed_link_drains_its_working_replacement
Status: open
- **Found by:** a tester, a model.
- **Symptom:** An operator drains a link, adds a parallel one, and then removes the drained link. The parallel link becomes drained: its tunnels leave, requests get 409 `drained`, and `check` passes.
- **Cause:** A drain follows a renamed link. `DrainTable::is_renamed_drain` takes each link to the same neighbor for the new name, unless that link existed when the drain was saved.
- **Tried:** While the drained link is configured, the router kept the saved list of its parallel links current. The script passed, but `test_drain_covers_a_renamed_link_but_not_its_parallel_one` failed: `lab apply` adds links before it removes any, so a router sees its rename as the same two reloads. The change was undone, since a lost drain is worse than a needless one.
- **Next step:** Keep that change, and let `lab apply` rename a drained link in one reload, or save the drain under the new name first.
- **Test:** `tests/known_issues/scripts/removed_link_drains_its_working_replacement.py`.

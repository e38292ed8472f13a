# restart_applies_refused_file_and_drops_drains
Status: fixed
- **Found by:** A model, on real processes. It also covers `restart_applies_link_change_and_takes_tunnel_down`, `restart_accepts_changed_link_of_tunnel`, `metric_applied_by_restart_moves_no_own_tunnel`, `restart_with_new_metric_moves_no_own_tunnel` and `failed_restart_forgets_refused_file`.
- **Symptom:** A restart applied files that a reload refuses, took tunnels down by a changed link, and moved none of its own after a new metric. A failed one erased the record of a refused file.
- **Cause:** The new program built its router from the new file, and imported the state into that. So the file passed none of the checks and triggers of a reload.
- **Fix:** The new program starts with the previous settings, and then reloads the file. The rehearsal asks the checks of that reload first, and refuses any change of a link with tunnels that could move one. The previous program reads its refusal from the disk again. A load in the file applies only if it has changed.
- **Cost:** A new metric, delay, SRLG or group of a link with tunnels needs a reload first, as the manual already said.
- **Test:** `test_a_configuration_that_cannot_take_over_is_refused`, `test_a_changed_metric_moves_the_routers_own_tunnel`, `test_a_load_from_the_api_outlasts_that_of_the_unchanged_file` and `test_the_previous_program_remembers_a_refused_file` fail without the fix.

# restart_with_new_link_settings_isolates_router
Status: fixed
- **Symptom:** `router restart` accepted another `tls_group`, a replaced network key or a wrong link address. The router could not reconnect, and its tunnels went down. A second restart with the old files was refused, since the log could not catch up.
- **Cause:** A connection outlasts a reload of the settings that it was opened with, but not a restart. The rehearsal opens no connection.
- **Fix:** After the rehearsal, the router runs a trial handshake with the new settings to each connected neighbor and replica, and refuses the restart if one fails. A comparison with the running settings would have missed a file that was reloaded first. The trial has its own preamble, because a link's would replace the working connection.
- **Test:** `test_settings_that_prevent_a_reconnection_are_refused`, whose four cases failed without the fix.

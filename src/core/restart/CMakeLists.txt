pomona_add_module(restart DEPENDS link_state ledger signaling request_log tunnels congestion forwarding)

pomona_add_module(forwarding DEPENDS model wire signaling tunnels absl::btree)

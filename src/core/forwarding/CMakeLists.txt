pomona_add_module(forwarding DEPENDS model signaling tunnels absl::btree)

pomona_add_module(liveness DEPENDS model wire adjacency absl::btree)

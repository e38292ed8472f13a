pomona_add_module(liveness DEPENDS model wire adjacency absl::flat_hash_map)

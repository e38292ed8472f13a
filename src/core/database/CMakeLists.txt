pomona_add_module(database DEPENDS model wire absl::flat_hash_map PRIVATE_DEPENDS PkgConfig::xxhash)

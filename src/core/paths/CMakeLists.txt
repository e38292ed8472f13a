pomona_add_module(paths DEPENDS model database absl::flat_hash_set absl::inlined_vector TEST_DEPENDS rapidcheck)

pomona_add_module(paths DEPENDS model database absl::inlined_vector TEST_DEPENDS rapidcheck)

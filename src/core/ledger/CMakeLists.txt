pomona_add_module(ledger DEPENDS model absl::btree absl::flat_hash_map absl::inlined_vector TEST_DEPENDS rapidcheck)

pomona_add_module(signaling DEPENDS model wire paths ledger absl::btree absl::flat_hash_map absl::inlined_vector)

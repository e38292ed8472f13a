pomona_add_module(signaling DEPENDS model wire paths ledger liveness absl::btree absl::flat_hash_map absl::inlined_vector)

pomona_add_module(congestion DEPENDS model ledger absl::flat_hash_set)

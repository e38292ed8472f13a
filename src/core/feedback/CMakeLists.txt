pomona_add_module(feedback DEPENDS model database paths ledger signaling)

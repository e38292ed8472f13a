pomona_add_module(feedback DEPENDS model wire database datagram paths ledger signaling PRIVATE_DEPENDS PkgConfig::xxhash)

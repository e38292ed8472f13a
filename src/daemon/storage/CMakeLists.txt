pomona_add_module(storage DEPENDS model Threads::Threads PRIVATE_DEPENDS SQLite::SQLite3 PkgConfig::xxhash)

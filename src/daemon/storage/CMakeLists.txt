pomona_add_module(storage DEPENDS model Threads::Threads PRIVATE_DEPENDS files SQLite::SQLite3 PkgConfig::xxhash)

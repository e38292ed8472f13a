pomona_add_module(storage DEPENDS model Threads::Threads
                  PRIVATE_DEPENDS backup drains files tunnels SQLite::SQLite3 PkgConfig::xxhash
                  TEST_DEPENDS backup tunnels)

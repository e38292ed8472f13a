pomona_add_module(outages DEPENDS model storage files PRIVATE_DEPENDS absl::strings SQLite::SQLite3 PkgConfig::xxhash
                  TEST_DEPENDS test_support)

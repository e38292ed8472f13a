pomona_add_module(outages DEPENDS model storage files wire PRIVATE_DEPENDS absl::strings SQLite::SQLite3 PkgConfig::xxhash
                  TEST_DEPENDS test_support)
# sqlite3.h declares the session extension only with these.
target_compile_definitions(outages PRIVATE SQLITE_ENABLE_SESSION SQLITE_ENABLE_PREUPDATE_HOOK)

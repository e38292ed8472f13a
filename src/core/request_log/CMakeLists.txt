pomona_add_module(request_log DEPENDS model PRIVATE_DEPENDS wire PkgConfig::xxhash TEST_DEPENDS wire)

pomona_add_module(files DEPENDS nlohmann_json::nlohmann_json tl::expected PRIVATE_DEPENDS fmt::fmt ZLIB::ZLIB TEST_DEPENDS test_support)

pomona_add_module(model DEPENDS fmt::fmt tl::expected PRIVATE_DEPENDS PkgConfig::xxhash)
target_compile_definitions(model PUBLIC POMONA_VERSION="${PROJECT_VERSION}")

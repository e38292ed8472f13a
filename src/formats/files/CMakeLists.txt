pomona_add_module(files DEPENDS tl::expected PRIVATE_DEPENDS fmt::fmt ZLIB::ZLIB)

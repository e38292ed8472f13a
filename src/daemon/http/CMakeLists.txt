pomona_add_module(http DEPENDS model PRIVATE_DEPENDS api Boost::headers)

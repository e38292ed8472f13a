pomona_add_module(client DEPENDS api PRIVATE_DEPENDS Boost::headers)

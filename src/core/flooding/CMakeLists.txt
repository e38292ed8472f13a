pomona_add_module(flooding DEPENDS database Boost::headers)

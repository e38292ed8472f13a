pomona_add_module(http_server DEPENDS model PRIVATE_DEPENDS api http_stream TEST_DEPENDS Boost::headers Threads::Threads)

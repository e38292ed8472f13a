pomona_add_module(http_stream DEPENDS Boost::headers OpenSSL::SSL Threads::Threads TEST_DEPENDS deployment)

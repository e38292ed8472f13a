pomona_add_module(client
  DEPENDS api
  PRIVATE_DEPENDS http_stream
  TEST_DEPENDS http Boost::headers Threads::Threads)

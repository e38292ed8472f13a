pomona_add_module(client
  DEPENDS api
  PRIVATE_DEPENDS config http_stream
  TEST_DEPENDS http http_stream test_support Boost::headers Threads::Threads)

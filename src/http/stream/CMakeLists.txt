pomona_add_module(http_stream
  DEPENDS absl::any_invocable Boost::headers OpenSSL::SSL Threads::Threads
  TEST_DEPENDS deployment)
# Asio 1.74 does not detect the standard coroutines of Clang.
target_compile_definitions(http_stream PUBLIC BOOST_ASIO_HAS_CO_AWAIT=1 BOOST_ASIO_HAS_STD_COROUTINE=1)

pomona_add_module(http
  DEPENDS model
  PRIVATE_DEPENDS api http_stream absl::strings prometheus-cpp::core
  TEST_DEPENDS api)

pomona_add_module(http
  DEPENDS http_server model
  PRIVATE_DEPENDS api config absl::strings prometheus-cpp::core
  TEST_DEPENDS api test_support)

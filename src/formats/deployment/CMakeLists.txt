pomona_add_module(deployment
  DEPENDS api config workload
  PRIVATE_DEPENDS csv_table files placement units absl::strings OpenSSL::Crypto
  TEST_DEPENDS files test_support)

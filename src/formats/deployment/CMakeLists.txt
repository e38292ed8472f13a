pomona_add_module(deployment
  DEPENDS api config files workload
  PRIVATE_DEPENDS csv_table placement units absl::strings OpenSSL::Crypto
  TEST_DEPENDS files test_support)

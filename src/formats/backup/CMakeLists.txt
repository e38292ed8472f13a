pomona_add_module(backup DEPENDS workload PRIVATE_DEPENDS absl::strings csv_table files OpenSSL::Crypto TEST_DEPENDS absl::strings files test_support)

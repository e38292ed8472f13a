pomona_add_module(backup DEPENDS workload PRIVATE_DEPENDS csv_table files OpenSSL::Crypto TEST_DEPENDS files test_support)

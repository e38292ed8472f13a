pomona_add_module(workload DEPENDS model PRIVATE_DEPENDS api csv_table files units absl::inlined_vector absl::strings TEST_DEPENDS files test_support)

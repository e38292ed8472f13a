pomona_add_module(testbed_checked_sim
  DEPENDS testbed_sim checks
  PRIVATE_DEPENDS api request_log absl::strings)

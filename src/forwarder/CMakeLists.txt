pomona_add_module(forwarder DEPENDS client Boost::headers absl::btree TEST_DEPENDS absl::strings)

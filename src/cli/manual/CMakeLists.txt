pomona_add_module(cli_manual DEPENDS cli_common PRIVATE_DEPENDS files absl::strings)

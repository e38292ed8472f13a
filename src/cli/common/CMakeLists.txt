pomona_add_module(cli_common DEPENDS api client CLI11::CLI11 PRIVATE_DEPENDS config units absl::strings)

pomona_add_module(cli_common DEPENDS api client CLI11::CLI11)

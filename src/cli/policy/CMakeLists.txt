pomona_add_module(cli_policy DEPENDS model CLI11::CLI11)

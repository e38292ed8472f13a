pomona_add_module(cli_query DEPENDS cli_common)

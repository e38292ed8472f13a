pomona_add_module(cli_records DEPENDS cli_common PRIVATE_DEPENDS absl::strings cli_tunnel csv_table reports units)

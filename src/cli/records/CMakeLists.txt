pomona_add_module(cli_records DEPENDS cli_common PRIVATE_DEPENDS absl::node_hash_set absl::strings cli_tunnel csv_table reports units)

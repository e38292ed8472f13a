pomona_add_module(cli_operations DEPENDS cli_common PRIVATE_DEPENDS units workload absl::time)

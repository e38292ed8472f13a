pomona_add_module(cli_sim
  DEPENDS cli_common
  PRIVATE_DEPENDS cli_policy cli_report_output files placement testbed_driver testbed_exploration nlohmann_json::nlohmann_json)

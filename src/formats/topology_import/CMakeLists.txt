pomona_add_module(topology_import
  DEPENDS workload
  PRIVATE_DEPENDS csv_table files units absl::strings Boost::headers pugixml::pugixml)

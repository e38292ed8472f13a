pomona_add_module(topology_import
  DEPENDS csv_table workload
  PRIVATE_DEPENDS files units absl::strings Boost::headers ICU::i18n ICU::uc LibXml2::LibXml2 pugixml::pugixml)

pomona_add_module(csv_table DEPENDS tl::expected PRIVATE_DEPENDS absl::strings Boost::headers fmt::fmt ICU::uc ${CSV_LIBRARY})

pomona_add_module(csv_table DEPENDS tl::expected PRIVATE_DEPENDS absl::strings Boost::headers fmt::fmt ${CSV_LIBRARY})

pomona_add_module(units DEPENDS model PRIVATE_DEPENDS absl::strings absl::time)

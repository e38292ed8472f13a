pomona_add_module(api DEPENDS model nlohmann_json::nlohmann_json PRIVATE_DEPENDS files absl::strings absl::inlined_vector)

pomona_add_module(api
  DEPENDS model nlohmann_json::nlohmann_json
  PRIVATE_DEPENDS files absl::strings absl::inlined_vector simdjson::simdjson)
# Only clients decode responses. With one object file for each source, pomonad does not load simdjson.
set_target_properties(api PROPERTIES UNITY_BUILD OFF)

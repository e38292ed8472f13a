pomona_add_module(api DEPENDS model nlohmann_json::nlohmann_json)

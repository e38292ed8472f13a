pomona_add_module(drains DEPENDS model request_log PRIVATE_DEPENDS database wire absl::strings)

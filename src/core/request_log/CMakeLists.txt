pomona_add_module(request_log DEPENDS model PRIVATE_DEPENDS wire TEST_DEPENDS wire)

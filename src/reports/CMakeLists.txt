pomona_add_module(reports DEPENDS api)

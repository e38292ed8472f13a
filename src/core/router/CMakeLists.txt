pomona_add_module(router DEPENDS model)

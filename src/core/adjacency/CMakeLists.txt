pomona_add_module(adjacency DEPENDS model wire)

pomona_add_module(link_state DEPENDS adjacency database)

pomona_add_module(workload DEPENDS model)

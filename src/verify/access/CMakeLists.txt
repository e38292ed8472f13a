pomona_add_module(router_access DEPENDS model workload)

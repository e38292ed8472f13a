pomona_add_module(api_access DEPENDS client router_access PRIVATE_DEPENDS Boost::headers Threads::Threads)

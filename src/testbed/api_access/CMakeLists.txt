pomona_add_module(testbed_api_access DEPENDS client testbed_interface PRIVATE_DEPENDS Boost::headers Threads::Threads)

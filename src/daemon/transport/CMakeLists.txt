pomona_add_module(transport DEPENDS files config emulation model OpenSSL::SSL
                  PRIVATE_DEPENDS absl::strings Boost::headers Threads::Threads)

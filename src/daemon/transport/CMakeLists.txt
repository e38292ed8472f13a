pomona_add_module(transport DEPENDS config emulation model OpenSSL::SSL
                  PRIVATE_DEPENDS absl::strings Boost::headers Threads::Threads)

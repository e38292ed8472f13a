pomona_add_module(transport DEPENDS files config emulation liveness model OpenSSL::SSL
                  PRIVATE_DEPENDS absl::strings Boost::headers PkgConfig::nettle Threads::Threads)

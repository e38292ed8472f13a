pomona_add_module(config DEPENDS emulation model PRIVATE_DEPENDS OpenSSL::Crypto tomlplusplus::tomlplusplus)

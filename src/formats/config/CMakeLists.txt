pomona_add_module(config DEPENDS model PRIVATE_DEPENDS absl::strings files OpenSSL::SSL
                                                       tomlplusplus::tomlplusplus
                  TEST_DEPENDS absl::strings files test_support)

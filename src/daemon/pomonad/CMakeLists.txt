pomona_add_module(daemon DEPENDS config http outages router storage transport spdlog::spdlog
                  PRIVATE_DEPENDS files request_log tunnels wire Boost::headers PkgConfig::systemd
                  TEST_DEPENDS Boost::headers)

add_executable(pomonad main.cc)
target_link_libraries(pomonad PRIVATE daemon CLI11::CLI11)

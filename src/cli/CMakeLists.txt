# Each directory here is the module cli_DIRECTORY. main.cc registers its commands.
file(GLOB list_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
list(TRANSFORM list_files REPLACE "(.*)/CMakeLists.txt" "cli_\\1" OUTPUT_VARIABLE command_modules)

add_executable(pomona main.cc)
target_link_libraries(pomona PRIVATE ${command_modules})

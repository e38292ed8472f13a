pomona_add_module(dashboard
  DEPENDS client http_server workload Boost::headers
  PRIVATE_DEPENDS absl::strings reports)

# The files of assets/ become raw string literals, so the executable needs no file beside it.
file(GLOB asset_files CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
foreach(asset_file ${asset_files})
  get_filename_component(asset_name ${asset_file} NAME)
  file(READ ${asset_file} asset_content)
  string(APPEND asset_entries "{\"${asset_name}\", R\"asset(${asset_content})asset\"},\n")
endforeach()
configure_file(assets.cc.in assets.cc @ONLY)
target_sources(dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cc)

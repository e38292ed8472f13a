foreach(program prediction_error sale_error)
  add_executable(${program} ${program}.cc)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmark-bin)
  target_link_libraries(${program} PRIVATE prediction placement testbed_driver testbed_sim)
endforeach()

add_executable(dry_run_time dry_run_time.cc)
set_target_properties(dry_run_time PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmark-bin)
target_link_libraries(dry_run_time PRIVATE cli_tunnel)

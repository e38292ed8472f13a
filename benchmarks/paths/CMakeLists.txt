add_executable(path_benchmark path_benchmark.cc loaded_network.cc)
set_target_properties(path_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmark-bin)
target_link_libraries(path_benchmark PRIVATE paths workload benchmark::benchmark)

add_executable(http_benchmark http_benchmark.cc)
set_target_properties(http_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmark-bin)
target_link_libraries(http_benchmark PRIVATE client http test_support Boost::headers Threads::Threads benchmark::benchmark_main)

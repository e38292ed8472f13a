# Each NAME_fuzzer.cc is a libFuzzer target, which scripts/fuzz builds and runs. Any other build only compiles
# them, so that they stay in step with the code.
option(POMONA_FUZZERS "Link the fuzzers. Needs Clang, and -fsanitize=fuzzer-no-link in CMAKE_CXX_FLAGS" OFF)

set(descriptors ${CMAKE_CURRENT_BINARY_DIR}/wire_descriptors.pb)
file(GLOB schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/core/wire/*.proto)
add_custom_command(
  OUTPUT ${descriptors}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --include_imports -o ${descriptors} ${schemas}
  DEPENDS ${schemas})

add_library(fuzz_support STATIC frame_corruption.cc fuzz_network.cc message_editor.cc ${descriptors})
target_compile_definitions(fuzz_support PRIVATE POMONA_WIRE_DESCRIPTORS="${descriptors}")
# The full protobuf library, which has reflection, comes first: it contains the lite library that `wire` links.
target_link_libraries(fuzz_support PUBLIC protobuf::libprotobuf
  api config deployment files forwarder http placement test_support testbed_sim topology_import transport wire workload absl::strings)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  if(POMONA_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE protobuf::libprotobuf fuzz_support)
  add_dependencies(fuzzers ${name})
endforeach()

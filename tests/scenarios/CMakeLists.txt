add_library(scenario_fixture STATIC scenario.cc)
target_include_directories(scenario_fixture PUBLIC .)
target_link_libraries(scenario_fixture PUBLIC testbed_exploration forwarder placement prediction wire GTest::gmock)

# Each directory is the program DIRECTORY_scenario_test. The target scenario_test builds all of them.
add_custom_target(scenario_test)
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cc *_test.cc)
foreach(source ${sources})
  get_filename_component(group ${source} DIRECTORY)
  if(NOT group)
    message(FATAL_ERROR "Move tests/scenarios/${source} into the directory of its feature")
  elseif(NOT TARGET ${group}_scenario_test)
    pomona_add_test(${group}_scenario_test LABEL scenario DEPENDS scenario_fixture)
    add_dependencies(scenario_test ${group}_scenario_test)
  endif()
  target_sources(${group}_scenario_test PRIVATE ${source})
endforeach()

target_link_libraries(records_scenario_test PRIVATE outages test_support tunnels)

set(handover_descriptors ${CMAKE_CURRENT_BINARY_DIR}/handover_descriptors.pb)
set(handover_schema ${PROJECT_SOURCE_DIR}/src/core/wire/handover.proto)
add_custom_command(
  OUTPUT ${handover_descriptors}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --include_imports -o ${handover_descriptors} ${handover_schema}
  DEPENDS ${handover_schema} ${PROJECT_SOURCE_DIR}/src/core/wire/signaling.proto)
target_sources(handover_scenario_test PRIVATE ${handover_descriptors})
target_compile_definitions(handover_scenario_test PRIVATE POMONA_HANDOVER_DESCRIPTORS="${handover_descriptors}")
# The full protobuf library, which has reflection, comes first: it contains the lite library that `wire` links.
get_target_property(libraries handover_scenario_test LINK_LIBRARIES)
set_target_properties(handover_scenario_test PROPERTIES LINK_LIBRARIES "protobuf::libprotobuf;api;${libraries}")

# Compiles several sources of a target as one, so that their headers are compiled once. That saves a third of a
# clean build. It is off because an edit then recompiles the whole target, and clang-tidy needs a command for each
# file; `make` turns it on. Names in the anonymous namespaces of one target must differ. See journal/build-time.md.
option(POMONA_UNITY_BUILD "Compile the sources of each tool and test together" OFF)
set(CMAKE_UNITY_BUILD ${POMONA_UNITY_BUILD})
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16)

# Adds every directory below `root` that has a CMakeLists.txt.
function(pomona_add_subdirectories root)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${root}/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# pomona_add_module(NAME [DEPENDS targets] [PRIVATE_DEPENDS targets] [TEST_DEPENDS targets])
#
# Builds the sources of the current directory, except main.cc, as the library NAME. Its include path exposes
# only this directory, so including a module that is not a dependency fails to compile. The sources under
# tests/unit/<same path> become the test program NAME_test.
function(pomona_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "DEPENDS;PRIVATE_DEPENDS;TEST_DEPENDS")
  file(RELATIVE_PATH module_path ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" module_path ${module_path})

  set(include_root ${PROJECT_BINARY_DIR}/include/${name})
  get_filename_component(link_parent ${include_root}/${module_path} DIRECTORY)
  file(MAKE_DIRECTORY ${link_parent})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${module_path} SYMBOLIC)

  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${name} STATIC ${sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  if(module_path MATCHES "^(core|emulation|daemon|http)")
    pomona_optimize_router_module(${name} ${module_path})
  endif()
  target_include_directories(${name} PUBLIC ${include_root})
  target_link_libraries(${name} PUBLIC ${ARG_DEPENDS} PRIVATE ${ARG_PRIVATE_DEPENDS})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${module_path}/*.cc)
  if(POMONA_TESTS AND test_sources)
    set(label unit)
    if(module_path MATCHES "^(client|daemon|dashboard|emulation|http|testbed/(driver|lab))")
      set(label real_time)
    endif()
    pomona_add_test(${name}_test LABEL ${label} SOURCES ${test_sources} DEPENDS ${name} ${ARG_TEST_DEPENDS})
  endif()
endfunction()

# pomona_add_test(NAME LABEL label SOURCES files DEPENDS targets): a GoogleTest program that CTest runs.
# The label real_time marks tests with clocks, threads or sockets, which CI does not run beside its builds.
function(pomona_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "LABEL" "SOURCES;DEPENDS")
  include(GoogleTest)
  add_executable(${name} ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  target_compile_definitions(${name} PRIVATE POMONA_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${ARG_LABEL})
endfunction()

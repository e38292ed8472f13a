# Profile-guided and link-time optimization of the router, with GCC. `make build` sets GENERATE, runs the simulator,
# and sets USE. Each profile lies beside its object file. See journal/cpu-time.md.
set(POMONA_PROFILE OFF CACHE STRING "OFF, GENERATE or USE")

# Only pomonad generates its code in the link. The other programs use the machine code of the same objects.
if(POMONA_PROFILE)
  add_link_options("$<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,pomonad>,-flto=auto;-w,-fno-lto>")
  # An archive must index the symbols of the machine code. Without --target, ar indexes those of the intermediate
  # code, which has more. The linker then loads a member twice in search of one, and reports multiple definitions.
  set(CMAKE_CXX_CREATE_STATIC_LIBRARY "<CMAKE_COMMAND> -E rm -f <TARGET>"
                                      "<CMAKE_AR> qcs --target=default <TARGET> <OBJECTS>")
endif()

# Sets the options of the current pass for the module `name`, which is src/`module_path` and a part of pomonad.
function(pomona_optimize_router_module name module_path)
  set(link_time_options -flto -ffat-lto-objects -fno-plt)
  # The router's machine code must not depend on POMONA_UNITY_BUILD, because the measured figures do not name it.
  set_target_properties(${name} PROPERTIES UNITY_BUILD OFF)
  if(NOT POMONA_PROFILE)
    return()
  elseif(NOT module_path MATCHES "^(core|emulation)")
    target_compile_options(${name} PRIVATE ${link_time_options})
    return()
  endif()
  # The simulator runs these modules, so they are compiled twice.
  set_target_properties(${name} PROPERTIES UNITY_BUILD ON)
  if(POMONA_PROFILE STREQUAL "GENERATE")
    target_compile_options(${name} PRIVATE -fprofile-generate)
    target_link_options(${name} INTERFACE -fprofile-generate)
  else()
    # Code that the training has not run is optimized as usual. Warnings would depend on the profile, so they are left
    # to the first pass.
    target_compile_options(${name} PRIVATE ${link_time_options} -fprofile-use -fprofile-partial-training -w)
  endif()
endfunction()

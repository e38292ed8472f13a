# Replaces the shared library of each imported target by its archive, where the distribution has one.
function(pomona_link_statically)
  foreach(target ${ARGN})
    get_target_property(type ${target} TYPE)
    if(NOT type STREQUAL "INTERFACE_LIBRARY")
      get_target_property(shared_library ${target} LOCATION)
      string(REGEX REPLACE "\\.so[.0-9]*$" ".a" archive ${shared_library})
      if(EXISTS ${archive})
        string(TOUPPER "${CMAKE_BUILD_TYPE}" configuration)
        set_target_properties(${target} PROPERTIES IMPORTED_LOCATION ${archive} IMPORTED_CONFIGURATIONS ""
                                                   IMPORTED_LOCATION_${configuration} ${archive})
      endif()
    endif()
  endforeach()
endfunction()

# Every wake-up calls protobuf and Abseil. The executables stay position-independent. They resolve all symbols at
# their start, and not during the first restoration.
get_directory_property(abseil_targets IMPORTED_TARGETS)
list(FILTER abseil_targets INCLUDE REGEX "^absl::")
pomona_link_statically(protobuf::libprotobuf-lite ${abseil_targets})
add_link_options(-Wl,-z,now)

# Also links OpenSSL and SQLite statically, into executables with a fixed address. With many routers on one machine
# this saves up to 10% of the CPU time and 0.5 MB for each. It is off because such an executable gets a security
# update of OpenSSL only when it is rebuilt, and loses address randomization of its code. Turn it on for a large
# lab. See journal/event-loop.md and journal/wakeups.md.
option(POMONA_STATIC_LIBRARIES "Link OpenSSL and SQLite statically, at a fixed address" OFF)

if(POMONA_STATIC_LIBRARIES)
  pomona_link_statically(OpenSSL::SSL OpenSSL::Crypto SQLite::SQLite3)
  add_link_options(-no-pie)
endif()

# Aligns each executable to 2 MiB, so that the low address bits of its code are equal in all routers, which then share
# the entries of a core's branch predictor. With many routers on one core this saves up to 7% of the CPU time. It is
# off because it leaves 19 of the 28 random bits of the executable's address. Turn it on for a large lab. See
# journal/cpu-time.md.
option(POMONA_ALIGNED_CODE "Load the executables at multiples of 2 MiB" OFF)

if(POMONA_ALIGNED_CODE)
  add_link_options(-Wl,-z,max-page-size=0x200000)
endif()

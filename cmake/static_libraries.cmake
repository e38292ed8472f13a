# Links the libraries of the daemon's hot path statically, into executables with a fixed address. With many routers
# on one machine this saves about 10% of the CPU time and 0.5 MB for each. It is off because such an executable
# gets a security update of OpenSSL only when it is rebuilt, and loses address randomization of its code. Turn it
# on for a large lab. See journal/event-loop.md.
option(POMONA_STATIC_LIBRARIES "Link OpenSSL, protobuf and SQLite statically" OFF)

if(POMONA_STATIC_LIBRARIES)
  foreach(target OpenSSL::SSL OpenSSL::Crypto protobuf::libprotobuf-lite SQLite::SQLite3)
    get_target_property(shared_library ${target} IMPORTED_LOCATION)
    string(REGEX REPLACE "\\.so$" ".a" archive ${shared_library})
    set_target_properties(${target} PROPERTIES IMPORTED_LOCATION ${archive} IMPORTED_LOCATION_RELEASE ${archive})
  endforeach()
  add_link_options(-no-pie)
endif()

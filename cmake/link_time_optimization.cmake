# A Release build with GCC optimizes the code of a wake-up across sources when it links pomonad. The objects also
# hold ordinary machine code, so every other program links as fast as without. See journal/wakeups.md.
if(CMAKE_BUILD_TYPE STREQUAL "Release" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  set(POMONA_LTO_COMPILE_OPTIONS -flto -ffat-lto-objects)
  add_link_options($<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,pomonad>,-flto=auto,-fno-lto>)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
pomona_add_test(scenario_test LABEL scenario SOURCES ${sources} DEPENDS testbed_exploration placement prediction wire)

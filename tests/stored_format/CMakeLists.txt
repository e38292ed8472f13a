pomona_add_test(stored_format_test LABEL unit SOURCES stored_format_test.cc DEPENDS request_log router storage tunnels)

pomona_add_module(placement DEPENDS model workload TEST_DEPENDS test_support)

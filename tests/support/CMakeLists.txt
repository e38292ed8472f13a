pomona_add_module(test_support DEPENDS model)

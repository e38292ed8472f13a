pomona_add_module(placement DEPENDS model workload)

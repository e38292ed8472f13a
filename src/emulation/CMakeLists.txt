pomona_add_module(emulation DEPENDS model)

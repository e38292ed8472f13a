pomona_add_module(datagram DEPENDS model wire)

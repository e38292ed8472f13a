pomona_add_module(restoration DEPENDS model wire datagram paths lsp_placement signaling feedback)

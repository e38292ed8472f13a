pomona_add_module(restoration DEPENDS model wire paths lsp_placement signaling feedback)

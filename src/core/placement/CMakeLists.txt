pomona_add_module(lsp_placement DEPENDS model database paths)

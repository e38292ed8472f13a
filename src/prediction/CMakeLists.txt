pomona_add_module(prediction DEPENDS model database paths PRIVATE_DEPENDS ledger lsp_placement)

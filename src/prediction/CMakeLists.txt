pomona_add_module(prediction DEPENDS model database paths workload PRIVATE_DEPENDS ledger lsp_placement)

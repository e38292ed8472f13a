pomona_add_module(prediction DEPENDS model database lsp_placement paths workload PRIVATE_DEPENDS ledger Threads::Threads)

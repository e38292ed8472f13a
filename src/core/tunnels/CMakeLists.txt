pomona_add_module(tunnels DEPENDS model wire paths signaling feedback request_log absl::btree)

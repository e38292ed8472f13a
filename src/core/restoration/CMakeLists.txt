pomona_add_module(restoration DEPENDS model wire paths signaling feedback tunnels)

pomona_add_module(router DEPENDS model
  PRIVATE_DEPENDS wire liveness link_state ledger datagram signaling feedback request_log drains tunnels congestion restoration forwarding restart)

pomona_add_module(lab
  DEPENDS client deployment testbed_driver api_access testbed_interface transport workload Boost::headers Threads::Threads
  PRIVATE_DEPENDS files forwarder placement storage absl::strings)

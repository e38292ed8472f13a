# It must not depend on core/paths or core/ledger: a shared bug would hide itself.
pomona_add_module(checks
  DEPENDS router_access absl::flat_hash_map absl::function_ref absl::inlined_vector Threads::Threads
  PRIVATE_DEPENDS api
  TEST_DEPENDS placement test_support testbed_sim)

// The background load of a router's link directions: traffic outside the tunnels, as a feed reports it.
//
// Optional moves are admitted against the recent peak of a noisy load, not against its latest value.
// Otherwise every dip would attract tunnels that the next rise has to move away again.
#pragma once

#include <map>

#include "core/ledger/ledger.h"

namespace pomona {

class LoadFeed {
 public:
  struct LinkState {
    TimePoint sampled_at;
    TimePoint expiry = kNever;
    Mbps peak_mbps = 0;
    TimePoint peak_expiry = kNever;
  };

  LoadFeed(Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // Sets all loads, or none if one is invalid. Returns the links whose load changed.
  tl::expected<std::vector<LinkId>, CommandError> set_loads(const SetLoads& command);
  // Returns the links whose load expired.
  std::vector<LinkId> run_timers();
  // Forgets the links that the ledger no longer has.
  void remove_unknown_links();

  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }
  // The time since the feed last set the load of `link`, or nullopt if it never has.
  [[nodiscard]] std::optional<Duration> get_sample_age(LinkId link) const;
  // Returns nullptr if the feed has never set the load of `link`.
  [[nodiscard]] const LinkState* find_state(LinkId link) const {
    return links_.contains(link) ? &links_.at(link) : nullptr;
  }
  void import_state(LinkId link, Mbps load_mbps, const LinkState& state);
  [[nodiscard]] std::uint64_t get_expiration_count() const { return expiration_count_; }

 private:
  [[nodiscard]] std::optional<CommandError> find_error(const SetLoads& command) const;
  void expire_load(LinkId link, LinkState& state);
  void apply_load(LinkId link, LinkState& state, Mbps load_mbps);
  void update_next_deadline();

  Context& context_;
  Ledger& ledger_;
  std::map<LinkId, LinkState> links_;
  TimePoint next_deadline_ = kNever;
  std::uint64_t expiration_count_ = 0;
};

}  // namespace pomona

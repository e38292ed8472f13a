#include "core/congestion/load_feed.h"

#include <fmt/format.h>

#include <set>

#include "core/model/congestion_threshold.h"
#include "core/model/field_checks.h"

namespace pomona {
namespace {

// How long a peak counts after the load was last that high.
constexpr Duration kPeakLifetime = std::chrono::minutes(1);
constexpr std::chrono::milliseconds kMaxExpiry = std::chrono::days(365);

}  // namespace

tl::expected<std::vector<LinkId>, CommandError> LoadFeed::set_loads(const SetLoads& command) {
  if (auto error = find_error(command)) {
    return tl::unexpected(std::move(*error));
  }
  std::vector<LinkId> changed_links;
  for (const LinkLoad& load : command.loads) {
    const LinkId link = make_link_id(load.link);
    if (ledger_.get_link(link).get_load_mbps() != load.load_mbps) {
      changed_links.push_back(link);
    }
    LinkState& state = links_[link];
    state.sampled_at = context_.now.monotonic;
    state.expiry = command.expiry ? context_.now.monotonic + *command.expiry : kNever;
    apply_load(link, state, load.load_mbps);
  }
  update_next_deadline();
  return changed_links;
}

std::vector<LinkId> LoadFeed::run_timers() {
  std::vector<LinkId> expired_links;
  const TimePoint now = context_.now.monotonic;
  if (now < next_deadline_) {
    return expired_links;
  }
  for (auto& [link, state] : links_) {
    if (state.expiry <= now) {
      expire_load(link, state);
      expired_links.push_back(link);
    } else if (state.peak_expiry <= now) {
      apply_load(link, state, ledger_.get_link(link).get_load_mbps());
    }
  }
  update_next_deadline();
  return expired_links;
}

std::optional<Duration> LoadFeed::get_sample_age(LinkId link) const {
  const auto entry = links_.find(link);
  return entry == links_.end() ? std::nullopt
                               : std::optional(context_.now.monotonic - entry->second.sampled_at);
}

void LoadFeed::import_state(LinkId link, Mbps load_mbps, const LinkState& state) {
  links_[link] = state;
  ledger_.set_load(link, load_mbps, state.peak_mbps);
  update_next_deadline();
}

void LoadFeed::remove_unknown_links() {
  std::erase_if(links_, [&](const auto& entry) { return ledger_.find_link(entry.first) == nullptr; });
  update_next_deadline();
}

std::optional<CommandError> LoadFeed::find_error(const SetLoads& command) const {
  const auto make_invalid = [](std::string message) {
    return CommandError{.code = ErrorCode::kInvalidRequest, .message = std::move(message)};
  };
  if (command.expiry) {
    const auto expiry = std::chrono::ceil<std::chrono::milliseconds>(*command.expiry);
    if (auto message = find_range_error("expiry_ms", expiry.count(), 1, kMaxExpiry.count())) {
      return make_invalid(std::move(*message));
    }
  }
  std::set<std::string_view> names;
  for (const LinkLoad& load : command.loads) {
    if (ledger_.find_link(make_link_id(load.link)) == nullptr) {
      return CommandError{.code = ErrorCode::kNotFound,
                          .message = fmt::format("this router has no link \"{:.80}\"", load.link)};
    }
    if (!names.insert(load.link).second) {
      return make_invalid(fmt::format("link \"{}\" is listed twice", load.link));
    }
    if (const auto message = find_range_error("load_mbps", load.load_mbps, 0, kMaxMbps)) {
      return make_invalid(fmt::format("link \"{}\": {}", load.link, *message));
    }
  }
  return std::nullopt;
}

void LoadFeed::expire_load(LinkId link, LinkState& state) {
  const LinkLedger& link_ledger = ledger_.get_link(link);
  ++expiration_count_;
  context_.raise_alarm(
      "load_expired",
      fmt::format("link {}: the load feed has sent no sample for {} ms; load_mbps returns from {} to 0",
                  link_ledger.get_name(),
                  (context_.now.monotonic - state.sampled_at) / std::chrono::milliseconds(1),
                  link_ledger.get_load_mbps()));
  state.expiry = kNever;
  apply_load(link, state, 0);
}

void LoadFeed::apply_load(LinkId link, LinkState& state, Mbps load_mbps) {
  const TimePoint now = context_.now.monotonic;
  if (load_mbps >= state.peak_mbps || !is_within_noise(load_mbps, state.peak_mbps) ||
      state.peak_expiry <= now) {
    state.peak_mbps = load_mbps;
    state.peak_expiry = kNever;
  } else if (state.peak_expiry == kNever) {
    state.peak_expiry = now + kPeakLifetime;
  }
  ledger_.set_load(link, load_mbps, state.peak_mbps);
}

void LoadFeed::update_next_deadline() {
  next_deadline_ = kNever;
  for (const auto& [link, state] : links_) {
    next_deadline_ = std::min({next_deadline_, state.expiry, state.peak_expiry});
  }
}

}  // namespace pomona

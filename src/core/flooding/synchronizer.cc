#include "core/flooding/synchronizer.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

// The cost of an entry of a batch, and what installing a newer record adds.
constexpr WorkUnits kBatchEntryUnits = 1;
constexpr PerKind<WorkUnits> kInstallUnits{.topology = 40, .bandwidth = 4};
constexpr int kAnnouncementsPerStep = 128;
// Beyond this, a neighbor's backlog is applied at once, so that its memory has a bound.
constexpr std::size_t kMaxBacklogBytes = std::size_t{1} << 20U;

int count_entries(const wire::RecordBatch& batch) {
  return batch.body_sizes_size() + batch.content_hashes_size();
}

bool are_valid_headers(const wire::RecordHeaders& headers, int expected_count) {
  return headers.origins_size() == expected_count && headers.incarnations_size() == expected_count &&
         headers.sequences_size() == expected_count && std::ranges::count(headers.incarnations(), 0) == 0;
}

RecordVersion get_version(const wire::RecordHeaders& headers, int index, std::uint64_t content_hash) {
  return {.incarnation = headers.incarnations(index),
          .sequence = headers.sequences(index),
          .content_hash = content_hash};
}

}  // namespace

void Synchronizer::reconfigure(const RouterSettings& settings) {
  record_max_age_ = settings.timers.record_max_age;
  max_small_network_size_ = settings.max_small_network_size;
}

bool Synchronizer::is_database_loaded() const {
  return database_.has_own_adjacency() && is_topology_loaded();
}

void Synchronizer::update_network_size() {
  if (offered_router_count_ != 0 && is_database_loaded()) {
    offered_router_count_ = 0;
  }
  const std::uint32_t router_count = estimate_router_count();
  if (std::exchange(is_network_large_, router_count > max_small_network_size_) || !is_network_large_) {
    return;
  }
  // A neighbor that is loading too would otherwise wait for the links of both to become usable.
  const OriginIndex own_origin = database_.find_origin(database_.get_own_router());
  for (FloodingNeighbor& neighbor : neighbors_) {
    if (neighbor.offered_router_count == 0) {
      neighbor.queues.topology.offer_summary(router_count);
    }
    if (neighbor.queues.topology.is_pending(own_origin)) {
      neighbor.queues.topology.add_required(own_origin);
    }
  }
}

void Synchronizer::add_neighbor(LinkId link) {
  update_network_size();
  FloodingNeighbor& neighbor = neighbors_.emplace_back(FloodingNeighbor{.link = link});
  links_.push_back(link);
  activity_.has_input = activity_.has_neighbor_change = true;
  for (const RecordKind kind : kRecordKinds) {
    is_network_large_ ? queue_database(neighbor, kind) : announce_database(neighbor, kind);
  }
  if (is_network_large_) {
    neighbor.queues.topology.offer_summary(estimate_router_count());
  } else {
    neighbor.queues.topology.start_summary();
  }
}

void Synchronizer::remove_neighbor(LinkId link) {
  if (const FloodingNeighbor* neighbor = find_neighbor(link)) {
    backlog_count_ -= neighbor->backlog.size();
  }
  activity_.has_input = true;
  std::erase(links_, link);
  std::erase_if(neighbors_, [link](const FloodingNeighbor& neighbor) { return neighbor.link == link; });
  choose_source();
  for (const RecordKind kind : kRecordKinds) {
    const std::size_t request_count = requests_[kind].size();
    absl::erase_if(requests_[kind], [link](const auto& entry) { return entry.second.link == link; });
    if (requests_[kind].size() == request_count) {
      continue;
    }
    // Other neighbors may have announced the same records, and would not do so again.
    for (FloodingNeighbor& neighbor : neighbors_) {
      neighbor.queues[kind].request_summary();
    }
  }
}

FloodingNeighbor* Synchronizer::find_neighbor(LinkId link) {
  const auto match = std::ranges::find(links_, link);
  return match == links_.end() ? nullptr : &neighbors_[match - links_.begin()];
}

void Synchronizer::flood_record(RecordKind kind, InstalledRecord record) {
  activity_.has_input = true;
  activity_.has_withdrawal |= record.is_withdrawal;
  const bool is_required =
      is_topology_on_tree() ? kind == RecordKind::kTopology &&
                                  database_.get_origins()[record.origin].router == database_.get_own_router()
                            : record.is_withdrawal;
  for (FloodingNeighbor& neighbor : neighbors_) {
    if (is_required) {
      neighbor.queues[kind].add_required(record.origin);
    } else {
      neighbor.queues[kind].add_pending(record.origin);
    }
  }
}

tl::expected<void, std::string> Synchronizer::handle_batch(FloodingNeighbor& neighbor, RecordKind kind,
                                                           const wire::RecordBatch& batch) {
  if (!are_valid_headers(batch.records(), batch.body_sizes_size()) ||
      !are_valid_headers(batch.announcements(), batch.content_hashes_size()) ||
      std::accumulate(batch.body_sizes().begin(), batch.body_sizes().end(), std::size_t{0}) !=
          batch.bodies().size()) {
    return tl::unexpected(
        fmt::format("a {} batch has arrays of different lengths, or incarnation 0", get_enum_name(kind)));
  }
  activity_.has_input = true;
  if (batch.requests_summary()) {
    announce_database(neighbor, kind);
    if (kind == RecordKind::kTopology) {
      neighbor.queues.topology.start_summary();
      neighbor.is_loading = activity_.has_neighbor_change = true;
    }
  }
  if (batch.offered_router_count() != 0) {
    neighbor.offered_router_count = batch.offered_router_count();
    choose_source();
    if (!is_database_loaded()) {
      offered_router_count_ = std::max(offered_router_count_, neighbor.offered_router_count);
    }
  }
  for (const std::uint64_t router : batch.requested_origins()) {
    if (const OriginIndex origin = database_.find_origin(RouterId{router}); origin != kNoOrigin) {
      neighbor.queues[kind].add_required(origin);
    }
  }
  BatchPosition position;
  while (neighbor.backlog.empty() && !context_.budget.is_exhausted()) {
    if (auto result = run_batch_step(neighbor, kind, batch, position);
        !result || position.index == count_entries(batch)) {
      return result;
    }
  }
  neighbor.backlog.push_back({kind, batch, position});
  ++backlog_count_;
  neighbor.backlog_bytes += sizeof(UnfinishedBatch) + neighbor.backlog.back().batch.ByteSizeLong();
  tl::expected<void, std::string> result;
  while (result && neighbor.backlog_bytes > kMaxBacklogBytes) {
    result = run_backlog_step(neighbor);
  }
  return result;
}

tl::expected<void, Synchronizer::BacklogError> Synchronizer::process_backlog() {
  for (WorkShare share(context_.budget, kBatchEntryUnits); has_backlog() && share.take_step();) {
    do {
      backlog_turn_ = (backlog_turn_ + 1) % neighbors_.size();
    } while (neighbors_[backlog_turn_].backlog.empty());
    if (auto result = run_backlog_step(neighbors_[backlog_turn_]); !result) {
      return tl::unexpected(BacklogError{neighbors_[backlog_turn_].link, std::move(result.error())});
    }
  }
  return {};
}

tl::expected<void, std::string> Synchronizer::run_backlog_step(FloodingNeighbor& neighbor) {
  activity_.has_input = true;
  auto& [kind, batch, position] = neighbor.backlog.front();
  auto result = run_batch_step(neighbor, kind, batch, position);
  if (position.index == count_entries(batch)) {
    neighbor.backlog_bytes -= sizeof(UnfinishedBatch) + batch.ByteSizeLong();
    neighbor.backlog.pop_front();
    --backlog_count_;
  }
  return result;
}

tl::expected<void, std::string> Synchronizer::run_batch_step(FloodingNeighbor& neighbor, RecordKind kind,
                                                             const wire::RecordBatch& batch,
                                                             BatchPosition& position) {
  int& next_index = position.index;
  const int first_index = next_index;
  if (next_index < batch.body_sizes_size()) {
    const int end_index =
        std::min(batch.body_sizes_size(), next_index + static_cast<int>(Database::kMaxPrefetchCount));
    const std::span routers(batch.records().origins().data(), batch.body_sizes_size());
    database_.prefetch_origins(kind, routers.subspan(next_index, end_index - next_index));
    for (; next_index < end_index; ++next_index) {
      const auto body =
          std::string_view(batch.bodies()).substr(position.body_offset, batch.body_sizes(next_index));
      position.body_offset += body.size();
      const RecordVersion version = get_version(batch.records(), next_index, compute_content_hash(body));
      if (auto result = handle_record(neighbor, kind, RouterId{routers[next_index]}, version, body);
          !result) {
        return result;
      }
    }
  } else {
    for (; next_index < std::min(count_entries(batch), first_index + kAnnouncementsPerStep); ++next_index) {
      const int index = next_index - batch.body_sizes_size();
      handle_announcement(neighbor, kind, RouterId{batch.announcements().origins(index)},
                          get_version(batch.announcements(), index, batch.content_hashes(index)));
    }
  }
  context_.budget.charge(kBatchEntryUnits * (next_index - first_index));
  neighbor.has_announced_topology |=
      kind == RecordKind::kTopology && batch.ends_summary() && next_index == count_entries(batch);
  return {};
}

void Synchronizer::start_summary_exchange(FloodingNeighbor& neighbor, RecordKind kind) {
  // A request for a record that has since aged out is never answered, and must not suppress a new one.
  requests_[kind].clear();
  announce_database(neighbor, kind);
  neighbor.queues[kind].request_summary();
}

void Synchronizer::repeat_requests_before(TimePoint time) {
  for (const RecordKind kind : kRecordKinds) {
    std::vector<RouterId> routers;
    for (const auto& [router, request] : requests_[kind]) {
      if (request.time < time && request.other_link) {
        routers.push_back(router);
      }
    }
    std::ranges::sort(routers);  // The order of the table differs from run to run.
    for (const RouterId router : routers) {
      Request& request = requests_[kind].at(router);
      if (FloodingNeighbor* neighbor = find_neighbor(*std::exchange(request.other_link, std::nullopt))) {
        request.time = context_.now.monotonic;
        neighbor->queues[kind].add_request(router);
      }
    }
  }
}

bool Synchronizer::is_topology_loaded() const {
  const auto source = std::ranges::find_if(neighbors_, &FloodingNeighbor::is_source);
  return requests_.topology.empty() &&
         (source != neighbors_.end()
              ? source->has_announced_topology
              : std::ranges::any_of(neighbors_, &FloodingNeighbor::has_announced_topology));
}

std::optional<RecordVersion> Synchronizer::take_conflicting_version(RecordKind kind) {
  return std::exchange(conflicting_versions_[kind], std::nullopt);
}

// Follows RFC 2328 section 13, steps 5, 7 and 8, and section 13.4.
tl::expected<void, std::string> Synchronizer::handle_record(FloodingNeighbor& neighbor, RecordKind kind,
                                                            RouterId router, RecordVersion version,
                                                            std::string_view body) {
  const OriginIndex origin = database_.find_origin(router);
  const RecordVersion known_version = database_.get_record(kind, origin).version;
  if (version < known_version) {
    neighbor.queues[kind].add_required(origin);
  } else if (version == known_version) {
    neighbor.queues[kind].remove_record(origin);
  } else if (router == database_.get_own_router()) {
    conflicting_versions_[kind] = std::max(conflicting_versions_[kind], std::optional(version));
  } else {
    const auto installed = database_.install_record(kind, router, version, body, context_.now.wall);
    if (!installed) {
      return tl::unexpected(installed.error());
    }
    context_.budget.charge(kInstallUnits[kind]);
    if (kind == RecordKind::kTopology && known_version != RecordVersion{} && !is_network_large_) {
      mass_change_.record_replacement(context_.now.monotonic);
    }
    flood_record(kind, *installed);
    neighbor.queues[kind].remove_record(installed->origin);
    neighbor.has_sent_new_records[kind] = true;
  }
  complete_request(kind, router, version);
  return {};
}

// By the invariant, the answer to an older announcement is queued or on its way, unless it is an aged record.
void Synchronizer::handle_announcement(FloodingNeighbor& neighbor, RecordKind kind, RouterId router,
                                       RecordVersion version) {
  const OriginIndex origin = database_.find_origin(router);
  const Record& record = database_.get_record(kind, origin);
  const RecordVersion known_version = record.version;
  if (version < known_version) {
    if (is_aged(record)) {
      neighbor.queues[kind].add_required(origin);
    }
    return;
  }
  neighbor.queues[kind].remove_record(origin);
  if (version == known_version) {
    return;
  }
  if (Request& request = requests_[kind][router]; request.version < version) {
    request = {.version = version, .link = neighbor.link, .time = context_.now.monotonic};
    neighbor.queues[kind].add_request(router);
  } else if (request.version == version && request.link != neighbor.link) {
    request.other_link = neighbor.link;
  }
}

void Synchronizer::complete_request(RecordKind kind, RouterId router, RecordVersion version) {
  auto& requests = requests_[kind];
  if (const auto entry = requests.find(router); entry != requests.end() && entry->second.version <= version) {
    requests.erase(entry);
    if (requests.empty()) {
      requests.rehash(0);  // Frees the table, which a synchronization grows to the size of the network.
    }
  }
}

bool Synchronizer::is_aged(const Record& record) const {
  return record.unreachable_since <= context_.now.monotonic - get_max_announced_age(record_max_age_);
}

std::uint32_t Synchronizer::estimate_router_count() const {
  return std::max(static_cast<std::uint32_t>(database_.get_graph().get_nodes().size()),
                  offered_router_count_);
}

void Synchronizer::choose_source() {
  if (neighbors_.empty() || std::ranges::any_of(neighbors_, &FloodingNeighbor::is_source)) {
    return;
  }
  FloodingNeighbor& source =
      *std::ranges::max_element(neighbors_, {}, &FloodingNeighbor::offered_router_count);
  if (source.offered_router_count == 0 ||
      (database_.has_own_adjacency() && 2 * database_.get_origins().size() >= source.offered_router_count)) {
    return;
  }
  source.is_source = true;
  source.has_announced_topology = false;
  for (const RecordKind kind : kRecordKinds) {
    source.queues[kind].request_summary();
  }
}

void Synchronizer::queue_database(FloodingNeighbor& neighbor, RecordKind kind) {
  // A record that is about to age out is left out. The neighbor would start its age from 0, and could later
  // hand it back. If its origin becomes reachable again, Database::age_records returns it for flooding.
  const std::span<const Origin> origins = database_.get_origins();
  for (OriginIndex index = 0; index < origins.size(); ++index) {
    const Origin& origin = origins[index];
    // An own record without any adjacency is about to be replaced, and would be flooded for nothing.
    if (origin.records[kind].is_present() && !is_aged(origin.records[kind]) &&
        (kind != RecordKind::kTopology || origin.router != database_.get_own_router() ||
         database_.has_own_adjacency())) {
      neighbor.queues[kind].add_pending(index);
    }
  }
}

void Synchronizer::announce_database(FloodingNeighbor& neighbor, RecordKind kind) {
  queue_database(neighbor, kind);
  neighbor.queues[kind].start_announcing();
}

}  // namespace pomona

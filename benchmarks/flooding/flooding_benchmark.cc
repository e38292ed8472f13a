// Times a round of bandwidth records at routers that take turns on one core, and so evict each other's data.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "core/flooding/synchronizer.h"
#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr int kReceiverCount = 19;
constexpr std::size_t kBatchSize = 250;
constexpr Mbps kCapacityMbps = 100'000;
constexpr std::array kNeighborOffsets{1, -1, 7, -7, 31, -31, 97, -97};

std::string get_router_name(int index) {
  return fmt::format("r{}", index);
}

std::vector<int> make_shuffled_indexes(int count, std::mt19937_64& random) {
  std::vector<int> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, random);
  return indexes;
}

std::string make_topology_body(int router, int router_count) {
  TopologyContent content{.router = get_router_name(router)};
  for (const int offset : kNeighborOffsets) {
    const int neighbor = (router + offset + router_count) % router_count;
    content.links.push_back(
        {.settings = {.name = fmt::format("l{}-{}", std::min(router, neighbor), std::max(router, neighbor)),
                      .neighbor = get_router_name(neighbor),
                      .capacity_mbps = kCapacityMbps,
                      .reservable_mbps = kCapacityMbps},
         .adjacency_id = 1});
  }
  return encode_topology(content);
}

struct Receiver {
  Receiver(int router_count, std::mt19937_64& random) {
    for (const int router : make_shuffled_indexes(router_count, random)) {
      const auto installed =
          database.install_record(RecordKind::kTopology, make_router_id(get_router_name(router)),
                                  {.incarnation = 1}, make_topology_body(router, router_count), {});
      POMONA_CHECK(installed, "{}", installed.error());
    }
    for (std::uint64_t link = 0; link < kNeighborOffsets.size(); ++link) {
      synchronizer.add_neighbor(LinkId{link});
    }
  }

  Context context;
  Database database{make_router_id(get_router_name(0))};
  Synchronizer synchronizer{context, database};
};

// Returns a new record of every router but the receiver.
std::vector<wire::RecordBatch> make_round(const Graph& graph, std::uint64_t sequence,
                                          std::mt19937_64& random) {
  std::vector<wire::RecordBatch> batches;
  for (const int node : make_shuffled_indexes(static_cast<int>(graph.get_nodes().size()), random)) {
    if (graph.get_router_name(node) == get_router_name(0)) {
      continue;
    }
    BandwidthContent content{compute_layout_hash(graph, node),
                             std::vector<LinkUsage>(kNeighborOffsets.size())};
    for (LinkUsage& usage : content.links) {
      for (std::size_t priority = 1; priority < kPriorityCount; priority += 2) {
        usage.reserved_mbps[priority] = static_cast<Mbps>(random() % (kCapacityMbps / 5));
      }
    }
    if (batches.empty() || batches.back().bodies_size() == kBatchSize) {
      batches.emplace_back();
    }
    wire::RecordHeaders& headers = *batches.back().mutable_records();
    headers.add_origins(to_integer(graph.get_node(node).id));
    headers.add_incarnations(1);
    headers.add_sequences(sequence);
    batches.back().add_bodies(encode_bandwidth(content));
  }
  return batches;
}

// An item is one record at one receiver. It includes the digests of the five keepalive ticks in a round.
void install_bandwidth_round(benchmark::State& state) {
  const auto router_count = static_cast<int>(state.range(0));
  std::mt19937_64 random(1);
  std::deque<Receiver> receivers;
  for (int index = 0; index < kReceiverCount; ++index) {
    receivers.emplace_back(router_count, random);
  }
  for (std::uint64_t sequence = 1; state.KeepRunning(); ++sequence) {
    state.PauseTiming();
    const auto batches = make_round(receivers.front().database.get_graph(), sequence, random);
    state.ResumeTiming();
    for (std::size_t index = 0; index < batches.size(); ++index) {
      for (Receiver& receiver : receivers) {
        const auto result = receiver.synchronizer.handle_batch(receiver.synchronizer.get_neighbors().front(),
                                                               RecordKind::kBandwidth, batches[index]);
        POMONA_CHECK(result, "{}", result.error());
        if (index % (batches.size() / 5 + 1) == 0) {
          benchmark::DoNotOptimize(receiver.database.get_combined_digest());
        }
      }
    }
  }
  state.SetItemsProcessed(state.iterations() * kReceiverCount * (router_count - 1));
}

BENCHMARK(install_bandwidth_round)->Arg(600)->Arg(6000)->Unit(benchmark::kMillisecond)->Iterations(20);

}  // namespace
}  // namespace pomona

BENCHMARK_MAIN();

// Times the way of a record through routers that take turns on one core, and so evict each other's data. An
// item is one record at one router: parsed, installed, and serialized for one neighbor, as on a tree.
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
constexpr std::ptrdiff_t kBatchBytes = std::ptrdiff_t{32} * 1024;
constexpr Mbps kCapacityMbps = 100'000;
constexpr std::array kNeighborOffsets{1, -1, 7, -7, 31, -31, 97, -97};

// Serialized RecordBatch messages.
using Batches = std::vector<std::string>;

std::string get_router_name(int index) {
  return fmt::format("s{:03}-{}", index / 4, index % 4);
}

TopologyContent make_topology(int router, int router_count) {
  TopologyContent content{.router = get_router_name(router)};
  for (const int offset : kNeighborOffsets) {
    const int neighbor = (router + offset + router_count) % router_count;
    const auto [first, second] = std::minmax(router, neighbor);
    content.links.push_back(
        {.settings = {.name = fmt::format("{}_{}_0", get_router_name(first), get_router_name(second)),
                      .neighbor = get_router_name(neighbor),
                      .capacity_mbps = kCapacityMbps,
                      .reservable_mbps = kCapacityMbps,
                      .srlgs = {fmt::format("conduit-{}", first / 2)}},
         .adjacency_id = 1});
  }
  return content;
}

// It receives on its first link, and relays on the second.
struct RelayingRouter {
  RelayingRouter(int index, int router_count) : database(make_router_id(get_router_name(index))) {
    for (std::uint64_t link = 0; link < kNeighborOffsets.size(); ++link) {
      synchronizer.add_neighbor(LinkId{link});
    }
    originate_record(RecordKind::kTopology, index, encode_topology(make_topology(index, router_count)));
  }

  void originate_record(RecordKind kind, int router, const std::string& body) {
    const auto installed = database.install_record(kind, make_router_id(get_router_name(router)),
                                                   {1, ++sequence, compute_content_hash(body)}, body, {});
    POMONA_CHECK(installed, "{}", installed.error());
    synchronizer.flood_record(kind, *installed);
  }

  Batches take_batches(RecordKind kind) {
    Batches batches;
    for (SendQueue& queue = synchronizer.get_neighbors()[1].queues[kind]; queue.has_work();) {
      wire::RecordBatch batch;
      std::ptrdiff_t remaining_bytes = kBatchBytes;
      queue.fill_batch(database, kind, batch, remaining_bytes);
      batches.push_back(batch.SerializeAsString());
    }
    return batches;
  }

  void relay_batch(RecordKind kind, const std::string& bytes) {
    wire::RecordBatch batch;
    context.budget.begin_slice();
    POMONA_CHECK(batch.ParseFromString(bytes) &&
                     synchronizer.handle_batch(synchronizer.get_neighbors()[0], kind, batch),
                 "a batch is invalid");
    while (synchronizer.has_backlog()) {
      context.budget.begin_slice();
      POMONA_CHECK(synchronizer.process_backlog(), "a record is invalid");
    }
    database.take_graph_changes();
    benchmark::DoNotOptimize(take_batches(kind));
  }

  Context context;
  Database database;
  Synchronizer synchronizer{context, database};
  std::uint64_t sequence = 0;
};

// Router 0 issues the records of all routers but the receivers, which follow it.
class BenchmarkNetwork {
 public:
  explicit BenchmarkNetwork(int router_count)
      : router_count_(router_count), origins_(router_count - kReceiverCount - 1), source_(0, router_count) {
    std::iota(origins_.begin(), origins_.end(), kReceiverCount + 1);
    std::ranges::shuffle(origins_, random_);
    contents_.resize(router_count, {.links = std::vector<LinkUsage>(kNeighborOffsets.size())});
    for (int index = 1; index <= kReceiverCount; ++index) {
      receivers_.emplace_back(index, router_count);
    }
  }

  Batches make_topology_batches() {
    for (const int router : origins_) {
      source_.originate_record(RecordKind::kTopology, router,
                               encode_topology(make_topology(router, router_count_)));
    }
    return source_.take_batches(RecordKind::kTopology);
  }

  // Each router changes the reservations of its first `link_count` links.
  Batches make_bandwidth_batches(std::size_t link_count) {
    const Graph& graph = source_.database.get_graph();
    for (const int router : origins_) {
      BandwidthContent& content = contents_[router];
      content.layout_hash =
          compute_layout_hash(graph, graph.find_node(make_router_id(get_router_name(router))));
      for (LinkUsage& usage : std::span(content.links).first(link_count)) {
        for (std::size_t priority = 1; priority < kPriorityCount; priority += 2) {
          usage.reserved_mbps[priority] = static_cast<Mbps>(random_() % (kCapacityMbps / 5));
        }
      }
      source_.originate_record(RecordKind::kBandwidth, router, encode_bandwidth(content));
    }
    return source_.take_batches(RecordKind::kBandwidth);
  }

  void deliver_batches(RecordKind kind, const Batches& batches) {
    for (const std::string& batch : batches) {
      for (RelayingRouter& receiver : receivers_) {
        receiver.relay_batch(kind, batch);
      }
    }
  }

  [[nodiscard]] std::int64_t get_item_count() const { return kReceiverCount * std::ssize(origins_); }

 private:
  int router_count_;
  std::mt19937_64 random_{1};
  std::vector<int> origins_;
  std::vector<BandwidthContent> contents_;  // By router.
  RelayingRouter source_;
  std::deque<RelayingRouter> receivers_;
};

// The arguments are the number of routers, and how many links of each change.
void relay_bandwidth_round(benchmark::State& state) {
  BenchmarkNetwork network(static_cast<int>(state.range(0)));
  network.deliver_batches(RecordKind::kTopology, network.make_topology_batches());
  network.deliver_batches(RecordKind::kBandwidth, network.make_bandwidth_batches(kNeighborOffsets.size()));
  while (state.KeepRunning()) {
    state.PauseTiming();
    const Batches batches = network.make_bandwidth_batches(state.range(1));
    state.ResumeTiming();
    network.deliver_batches(RecordKind::kBandwidth, batches);
  }
  state.SetItemsProcessed(state.iterations() * network.get_item_count());
}

void load_topology(benchmark::State& state) {
  std::optional<BenchmarkNetwork> network;
  while (state.KeepRunning()) {
    state.PauseTiming();
    const Batches batches = network.emplace(static_cast<int>(state.range(0))).make_topology_batches();
    state.ResumeTiming();
    network->deliver_batches(RecordKind::kTopology, batches);
    state.SetItemsProcessed(state.items_processed() + network->get_item_count());
  }
}

BENCHMARK(relay_bandwidth_round)
    ->ArgsProduct({{600, 6000}, {1, kNeighborOffsets.size()}})
    ->Unit(benchmark::kMillisecond)
    ->Iterations(20);
BENCHMARK(load_topology)->Arg(600)->Arg(6000)->Unit(benchmark::kMillisecond)->Iterations(3);

}  // namespace
}  // namespace pomona

BENCHMARK_MAIN();

// The cost of one durable transaction by its number of rows, in a store of 20,000 tunnels. It writes to the
// directory `storage-benchmark-data` under the current one, so run it on the disk that is of interest.
#include <benchmark/benchmark.h>

#include <random>

#include "core/model/invariant.h"
#include "daemon/storage/store.h"

namespace pomona {
namespace {

constexpr const char* kDataDirectory = "storage-benchmark-data";
constexpr std::size_t kStoredRowCount = 20'000;

StorageMutation make_tunnel_row(std::size_t number, std::uint64_t index) {
  return {"log/owner", fmt::format("tunnel/t{}", number), fmt::format("{:40}", index)};
}

void commit_write(Store& store, const StorageWrite& write) {
  const auto result = store.commit_writes({&write, 1});
  POMONA_CHECK(result.has_value(), "{}", result.error());
}

void measure_commit(benchmark::State& state) {
  auto store = Store::open(kDataDirectory);
  POMONA_CHECK(store.has_value(), "{}", store.error());
  StorageWrite write;
  for (std::size_t number = 0; number < kStoredRowCount; ++number) {
    write.mutations.push_back(make_tunnel_row(number, 0));
  }
  commit_write(*store, write);

  std::mt19937_64 random(1);
  std::uint64_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    write.mutations = {{"log_state", "owner", std::to_string(index)}};
    for (std::int64_t row = 0; row < state.range(0); ++row) {
      write.mutations.push_back(make_tunnel_row(random() % kStoredRowCount, ++index));
    }
    commit_write(*store, write);
  }
  state.SetItemsProcessed(static_cast<std::int64_t>(index));
  std::filesystem::remove_all(kDataDirectory);
}

BENCHMARK(measure_commit)->Arg(1)->Arg(16)->Arg(256)->Arg(5000)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pomona

BENCHMARK_MAIN();

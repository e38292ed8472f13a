#include "testbed/exploration/disk_faults.h"

#include "core/request_log/copy_storage.h"

namespace pomona {
namespace {

// Returns a directory whose log is empty, and is ahead of the one in `directory`.
StoredState make_staging_directory(const StoredState& directory, const RouterSettings& settings) {
  const std::uint64_t epoch = read_stored_header(directory, settings.name).promised_epoch + 1'000'000;
  Context context;
  CopyStorage(context, settings.name, settings.name)
      .write_changes({.promised_epoch = epoch,
                      .position = {epoch, 0},
                      .network_id = "staging",
                      .generation = settings.generation});
  StoredState staging;
  apply_storage_write(staging, context.output.storage_writes.front());
  return staging;
}

}  // namespace

void restore_stale_page(Simulator& simulator, const std::string& router, Random& random) {
  SimulatedDisk& disk = simulator.get_disk(router);
  StoredState state = disk.get_durable_state();
  StoredState old_state = disk.get_snapshot().value_or(StoredState());
  const std::set<std::string> owners = list_stored_owners(state);
  if (owners.empty()) {
    return;
  }
  const std::string owner = random.draw_chance(0.5) ? router : random.draw_element(owners);
  const std::string table = random.draw_chance(0.8) ? "log/" + owner : "log_state";
  StoredTable& rows = state[table];
  const StoredTable& old_rows = old_state[table];
  const std::string first_key = rows.empty() ? "" : random.draw_element(rows).first;
  rows.erase(rows.lower_bound(first_key), rows.end());
  rows.insert(old_rows.lower_bound(first_key), old_rows.end());
  disk.replace_content(std::move(state));
}

void offer_foreign_directory(Simulator& simulator, LossBudget& loss_budget, const std::string& router,
                             Random& random) {
  const RouterSettings& settings = simulator.get_settings(router);
  const std::string& other = random.draw_element(simulator.get_topology().routers).name;
  StoredState directory = simulator.get_disk(other).get_durable_state();
  if (random.draw_chance(0.2)) {
    directory.erase("log_state");
  }
  // Without any header a directory has no identity, so the router accepts it, and has lost its disk.
  if (other == router || random.draw_chance(0.5) ||
      (directory["log_state"].empty() && !loss_budget.try_lose_disk(router))) {
    directory = make_staging_directory(simulator.get_disk(router).get_durable_state(), settings);
  }
  if (!find_directory_conflict(settings, directory)) {
    simulator.get_disk(router).replace_content(std::move(directory));
  }
}

}  // namespace pomona

// The drains of one router. Each is an entry of the request log, so it survives what a tunnel survives. A
// link is drained while any drain names it, its former name, or one of its SRLGs.
//
// The drain of an SRLG or a router also applies where it was not saved: each router adopts those that a
// reachable router advertises. That covers a link that joins the SRLG, and a router that was dead. A router
// also saves who advertises an SRLG's drain, so that the drain stays while none of them is reachable. It
// advertises that drain as retained meanwhile.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "core/drains/first_generation_neighbors.h"
#include "core/model/records.h"
#include "core/request_log/request_log.h"

namespace pomona {

// Returns the drain that the request log saves under `key`, or nullopt.
std::optional<Drain> parse_drain_key(std::string_view key);

// What the link-state database tells of the other routers.
struct DrainSources {
  std::function<std::vector<RouterId>(DrainId)> list_advertisers;  // The reachable ones.
  std::function<bool(RouterId)> is_reachable;
};

class DrainTable {
 public:
  DrainTable(Context& context, const RouterSettings& settings, const StoredState& stored_state,
             RequestLog& log);

  // Requires that the request log is ready. `next_settings` are those of a running reload, or the present
  // ones.
  void submit_command(RequestId request, const SetDrain& command, const RouterSettings& next_settings);
  // Returns an error if `new_settings` would take the space of a drain in the topology record.
  [[nodiscard]] std::optional<CommandError> find_reconfigure_error(const RouterSettings& new_settings) const;
  // Reads the drains from the request log.
  void load_drains();
  // Answers the commands that were committed or timed out. Returns whether one was committed.
  bool finish_commands();
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Saves what a later change of the topology would make impossible to tell. `generations` are by router.
  void save_topology_changes(const std::map<std::string, std::uint64_t>& generations,
                             const DrainSources& sources);
  // When save_topology_changes() is due without any change.
  [[nodiscard]] TimePoint get_save_deadline() const {
    return first_generation_neighbors_.get_next_deadline();
  }

  // Replaces the adopted drains by those that concern this router, and for which `is_advertised` holds or
  // advertisers are saved.
  void adopt_drains(const std::function<bool(DrainId)>& is_advertised);

  // The saved drains that are known to be committed, and the adopted ones whose advertisers are unreachable.
  // Before catch-up, others may be in force too.
  [[nodiscard]] std::set<Drain> get_drains() const;
  // Who has saved `drain`, when and why.
  [[nodiscard]] DrainView describe_drain(const Drain& drain) const;
  // The saved and the retained drains that other routers may need to adopt.
  [[nodiscard]] std::vector<DrainId> list_advertised_drains() const;
  [[nodiscard]] bool is_router_drained() const;
  [[nodiscard]] std::set<LinkId> get_drained_links() const;

 private:
  struct PendingCommand {
    std::uint64_t index;
    RequestId request;
    TimePoint deadline;               // kNever once the client has its reply.
    std::optional<SetDrain> command;  // Unless the entry is a note.
  };

  // What update_former_neighbors has saved.
  struct DrainedNeighbor {
    std::optional<std::uint64_t> generation;
    bool was_unlinked = false;
  };

  // Saves the generation of a drained neighbor with its drain. After the removal of its last link, a higher
  // generation is a new router, and clears the drain. A drain without a known generation stays.
  void update_former_neighbors(const std::map<std::string, std::uint64_t>& generations);
  // Saves each neighbor's generation unless it is 0, since its record may expire before it is drained.
  void update_neighbor_generations(const std::map<std::string, std::uint64_t>& generations);
  // A link that is configured beside a drained one is not its new name.
  void update_parallel_links();
  void update_advertisers(const DrainSources& sources);
  // Appends an entry that no client waits for.
  void append_note(std::string key, std::optional<std::string> value);
  // Returns the index of the drain's entry.
  std::uint64_t append_drain(const SetDrain& command, std::optional<std::string> value);
  // Whether the topology record lists `drain` once it is saved.
  [[nodiscard]] bool needs_advertising(const Drain& drain) const;
  // Counts those that are saved or wait for their commit, and `added_drains`.
  [[nodiscard]] std::size_t count_advertised_drains(std::set<Drain> added_drains = {}) const;
  [[nodiscard]] std::optional<CommandError> find_limit_error(const SetDrain& command,
                                                             const RouterSettings& next_settings) const;
  [[nodiscard]] bool is_in_force(const Drain& drain) const;
  [[nodiscard]] bool is_renamed_drain(const LinkSettings& link) const;
  [[nodiscard]] std::string make_value(const Drain& drain) const;

  Context& context_;
  const RouterSettings& settings_;
  RequestLog& log_;
  FirstGenerationNeighbors first_generation_neighbors_;
  std::set<Drain> drains_;
  std::set<Drain> adopted_drains_;
  std::set<Drain> unadvertised_drains_;  // The adopted ones that no reachable router advertises.
  // As saved, for the adopted drains of SRLGs. Without a router, the drain was cleared here, and is not saved
  // again.
  std::map<Drain, std::set<RouterId>> advertisers_;
  std::map<std::string, std::uint64_t> neighbor_generations_;  // As saved.
  // For each drained link: its neighbor, the other links to that neighbor, and its new names with a prefix.
  std::map<std::string, std::vector<std::string>> link_identities_;
  std::map<std::string, DrainedNeighbor> drained_neighbors_;
  std::deque<PendingCommand> pending_commands_;
};

}  // namespace pomona

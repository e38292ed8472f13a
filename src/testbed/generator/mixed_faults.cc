#include "testbed/generator/mixed_faults.h"

#include "formats/placement/router_settings.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMinFaultsPerRound = 4;
constexpr std::size_t kMaxFaultsPerRound = 40;
constexpr std::size_t kMaxLostCopyCount = 2;
// The range of lengths spans the hold time, so that some faults end before they are detected.
constexpr Duration kMinFaultLength = 200ms;
constexpr Duration kMaxFaultLength = 4s;
constexpr Duration kMaxSnapshotAge = 2s;
constexpr Duration kMaxWriteAge = 200ms;
constexpr int kWritesBeforeKillCount = 3;
constexpr int kFlapCount = 5;

enum class FaultKind : std::uint8_t { kKill, kEmptyDisk, kOldDisk, kTwoDisks, kPause, kCut, kFlap };

// A kind occurs as often as it is listed.
constexpr std::array kFaultKinds{FaultKind::kKill,     FaultKind::kKill,  FaultKind::kEmptyDisk,
                                 FaultKind::kOldDisk,  FaultKind::kPause, FaultKind::kPause,
                                 FaultKind::kTwoDisks, FaultKind::kCut,   FaultKind::kCut,
                                 FaultKind::kCut,      FaultKind::kFlap};
constexpr std::array kCutModes{CutMode::kSignal, CutMode::kSilent, CutMode::kOneWay};

// A router or a cut target has at most one fault in a round.
class FaultRound {
 public:
  FaultRound(Timeline& timeline, const Topology& topology, const ReplicaSets& replicas, Duration start,
             Random& random)
      : timeline_(timeline), topology_(topology), replicas_(replicas), start_(start), random_(random) {}

  // Returns false, and adds nothing, if the drawn target has a fault already or the loss limit forbids it.
  bool try_add_fault(FaultKind kind) {
    const Duration at = start_ + random_.draw_duration(kMaxSnapshotAge, kFaultRoundLength - kMaxFaultLength);
    const Duration length = random_.draw_log_duration(kMinFaultLength, kMaxFaultLength);
    const std::size_t router = random_.draw_index(topology_.routers.size());
    switch (kind) {
      case FaultKind::kKill:
        return try_restart(at, length, {router}, DiskChoice::kKept);
      case FaultKind::kEmptyDisk:
        return try_restart(at, length, {router}, DiskChoice::kEmpty);
      case FaultKind::kOldDisk:
        return try_restart(at, length, {router}, DiskChoice::kSnapshot);
      case FaultKind::kTwoDisks:
        return try_restart(at, length, {router, random_.draw_element(replicas_[router])}, DiskChoice::kEmpty);
      case FaultKind::kPause:
        return try_pause(at, length, router);
      case FaultKind::kCut:
        return try_cut(at, length, 1);
      case FaultKind::kFlap:
        return try_cut(at, length, kFlapCount);
    }
    return false;
  }

 private:
  bool try_restart(Duration at, Duration downtime, const std::vector<std::size_t>& routers, DiskChoice disk) {
    std::set<std::size_t> lost_disks = lost_disks_;
    if (disk != DiskChoice::kKept) {
      lost_disks.insert(routers.begin(), routers.end());
    }
    if (std::ranges::any_of(routers, [&](std::size_t router) { return used_routers_.contains(router); }) ||
        !is_within_loss_limit(lost_disks)) {
      return false;
    }
    lost_disks_ = std::move(lost_disks);
    for (const std::size_t router : routers) {
      used_routers_.insert(router);
      const std::string& name = topology_.routers[router].name;
      if (disk == DiskChoice::kSnapshot) {
        timeline_.add_event(at - random_.draw_duration(kMaxWriteAge, kMaxSnapshotAge),
                            SnapshotDiskAction{name});
      }
      // In a large network churn rarely reaches a router, so these writes are what the fault puts at risk.
      for (int index = 0; index < kWritesBeforeKillCount; ++index) {
        timeline_.add_event(at - random_.draw_log_duration(1ms, kMaxWriteAge),
                            AddTunnelAction{timeline_.draw_request_from(name)});
      }
      timeline_.add_restart(at, downtime, name, disk);
    }
    return true;
  }

  bool try_pause(Duration at, Duration length, std::size_t router) {
    if (!used_routers_.insert(router).second) {
      return false;
    }
    timeline_.add_event(at, PauseRouterAction{topology_.routers[router].name});
    timeline_.add_event(at + length, ResumeRouterAction{topology_.routers[router].name});
    return true;
  }

  bool try_cut(Duration at, Duration length, int cut_count) {
    const TopologyLink link = random_.draw_element(topology_.links);
    const CutTarget target = link.srlgs.empty() || random_.draw_chance(0.5)
                                 ? CutTarget{CutTargetKind::kLink, link.name}
                                 : CutTarget{CutTargetKind::kSrlg, random_.draw_element(link.srlgs)};
    if (!used_targets_.insert(target).second) {
      return false;
    }
    const CutMode mode = random_.draw_element(kCutModes);
    const Duration step = length / (2 * cut_count - 1);
    for (int index = 0; index < cut_count; ++index) {
      timeline_.add_cut(at + 2 * index * step, step, target, mode);
    }
    return true;
  }

  [[nodiscard]] bool is_within_loss_limit(const std::set<std::size_t>& lost_disks) const {
    for (std::size_t owner = 0; owner < replicas_.size(); ++owner) {
      std::size_t lost_count = lost_disks.count(owner);
      for (const std::size_t replica : replicas_[owner]) {
        lost_count += lost_disks.count(replica);
      }
      if (lost_count > std::min(replicas_[owner].size(), kMaxLostCopyCount)) {
        return false;
      }
    }
    return true;
  }

  Timeline& timeline_;
  const Topology& topology_;
  const ReplicaSets& replicas_;
  Duration start_;
  Random& random_;
  std::set<std::size_t> used_routers_;
  std::set<std::size_t> lost_disks_;
  std::set<CutTarget> used_targets_;
};

}  // namespace

Duration add_mixed_faults(Timeline& timeline, const Topology& topology, Duration start,
                          std::size_t fault_count, Random& random) {
  const ReplicaSets replicas = place_replicas(list_failure_domains(topology));
  const std::size_t round_size =
      std::clamp(topology.routers.size() / 4, kMinFaultsPerRound, kMaxFaultsPerRound);
  for (std::size_t added_count = 0; added_count + 1 < fault_count;
       start += kFaultRoundLength + kFaultRecoveryTime) {
    FaultRound round(timeline, topology, replicas, start, random);
    if (added_count == 0 && round.try_add_fault(FaultKind::kTwoDisks)) {
      ++added_count;
    }
    for (std::size_t attempt = 0; attempt < round_size && added_count + 1 < fault_count; ++attempt) {
      added_count += round.try_add_fault(random.draw_element(kFaultKinds)) ? 1 : 0;
    }
  }
  for (const TopologyRouter& router : topology.routers) {
    timeline.add_restart(start, kMaxFaultLength, router.name, DiskChoice::kKept);
  }
  return start + kMaxFaultLength + kFaultRecoveryTime;
}

}  // namespace pomona

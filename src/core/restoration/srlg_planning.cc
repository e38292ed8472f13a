#include "core/restoration/srlg_planning.h"

namespace pomona {
namespace {

// Planning leaves the CPU to restoration for this long after a link failure.
constexpr Duration kFailurePause = std::chrono::seconds(1);
// After the loss of a region, tunnels keep moving for this long, and every plan would be placed several
// times.
constexpr Duration kRegionLossPause = std::chrono::seconds(4);
// All plans are then due at once, and would saturate the machines. So the planners resume at random within
// this further time. See journal/machine-loss-repairs.md.
constexpr Duration kRegionLossJitter = std::chrono::seconds(8);

}  // namespace

SrlgPlanning::SrlgPlanning(Context& context, const RouterSettings& settings, TeDatabase& ted,
                           const HopTable& hops, DatagramForwarder& datagrams)
    : context_(context),
      settings_(settings),
      ted_(ted),
      datagrams_(datagrams),
      reporter_(context, ted, hops),
      planner_(context, ted),
      plans_(ted) {
  datagrams.add_handler(wire::DatagramPayload::kInventory, [this](const auto& payload, std::string&& bytes) {
    planner_.handle_inventory(GroupId{payload.srlg()}, payload.inventory(), std::move(bytes));
  });
  datagrams.add_handler(wire::DatagramPayload::kPlan, [this](const auto& payload, auto&& /*bytes*/) {
    if (!plans_.update_plan(GroupId{payload.srlg()}, payload.plan()) || payload.plan().needs_inventory()) {
      reporter_.resend_inventory(LinkId{payload.plan().link()}, GroupId{payload.srlg()});
    }
  });
}

void SrlgPlanning::handle_graph_changes(const GraphChanges& changes) {
  if (!changes.lost_edges.empty() || !changes.gained_edges.empty() || changes.has_attribute_change ||
      changes.has_restarted_router) {
    reporter_.handle_topology_change();
  }
  if (const TimePoint now = context_.now.monotonic;
      !changes.lost_edges.empty() && planner_resume_time_ <= now &&
      has_independent_failures(ted_.get_graph(), ted_.get_srlg_index(), ted_.get_failures(),
                               kMinRegionCauseCount)) {
    reporter_resume_time_ = now + kRegionLossPause;
    planner_resume_time_ = reporter_resume_time_ + context_.draw_jitter(kRegionLossJitter);
  }
  if (changes.has_bandwidth_increase || changes.has_external_trigger()) {
    planner_.handle_improvement();
  }
}

void SrlgPlanning::run_due_work() {
  if (settings_.restoration.plans && get_resume_time() <= context_.now.monotonic) {
    reporter_.run_due_work();
    if (planner_resume_time_ <= context_.now.monotonic) {
      planner_.run_due_work();
    }
  }
}

TimePoint SrlgPlanning::get_next_deadline() const {
  const TimePoint deadline =
      std::min(reporter_.get_next_deadline(), std::max(planner_.get_next_deadline(), planner_resume_time_));
  return settings_.restoration.plans ? std::max(deadline, get_resume_time()) : kNever;
}

void SrlgPlanning::fill_status(StatusView& status) const {
  status.counters["plans_computed"] = planner_.get_plan_count();
  status.counters["plan_bytes_sent"] = datagrams_.get_sent_byte_count();
}

// While a database fills, each election would rebuild the SRLG index, and each plan would be discarded.
TimePoint SrlgPlanning::get_resume_time() const {
  const TimePoint prepare_time = ted_.get_next_deadline();
  const TimePoint failure_time = ted_.get_last_failure_time();
  return std::max({reporter_resume_time_, failure_time + kFailurePause,
                   std::min(ted_.get_contention_end_time(), failure_time + kRegionLossPause),
                   prepare_time == kNever ? TimePoint::min() : prepare_time});
}

}  // namespace pomona

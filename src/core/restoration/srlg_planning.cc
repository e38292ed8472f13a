#include "core/restoration/srlg_planning.h"

namespace pomona {
namespace {

// Planning leaves the CPU to restoration for this long after a link failure.
constexpr Duration kFailurePause = std::chrono::seconds(1);

}  // namespace

SrlgPlanning::SrlgPlanning(Context& context, const RouterSettings& settings, TeDatabase& network,
                           const HopTable& hops)
    : context_(context),
      settings_(settings),
      network_(network),
      forwarder_(context, network, std::bind_front(&SrlgPlanning::handle_payload, this)),
      reporter_(context, network, hops, forwarder_),
      planner_(context, network, forwarder_),
      plans_(network) {
  network.get_ledger_queries().set_sender(std::bind_front(&PlanForwarder::send_payload, &forwarder_));
}

void SrlgPlanning::handle_graph_changes(const GraphChanges& changes) {
  if (!changes.lost_edges.empty() || !changes.gained_edges.empty() || changes.has_attribute_change) {
    reporter_.schedule_check();
  }
}

void SrlgPlanning::run_due_work() {
  if (settings_.restoration.plans && get_resume_time() <= context_.now.monotonic) {
    reporter_.run_due_work();
    planner_.run_due_work();
  }
}

TimePoint SrlgPlanning::get_next_deadline() const {
  const TimePoint deadline = std::min(reporter_.get_next_deadline(), planner_.get_next_deadline());
  return settings_.restoration.plans ? std::max(deadline, get_resume_time()) : kNever;
}

void SrlgPlanning::fill_status(StatusView& status) const {
  status.counters["plans_computed"] = planner_.get_plan_count();
  status.counters["plan_bytes_sent"] = forwarder_.get_sent_byte_count();
}

void SrlgPlanning::handle_payload(std::string bytes) {
  wire::PlanPayload payload;
  if (!payload.ParseFromString(bytes)) {
    context_.raise_alarm("invalid_plan_message", "the payload of a plan message does not decode");
    return;
  }
  const GroupId srlg{payload.srlg()};
  if (payload.has_inventory()) {
    planner_.handle_inventory(srlg, payload.inventory(), std::move(bytes));
  } else if (payload.has_plan()) {
    plans_.replace_plan(srlg, payload.plan());
  } else if (payload.has_abandoned()) {
    abandoned_lsps_.push_back(std::move(*payload.mutable_abandoned()));
  } else if (payload.has_ledger_query()) {
    network_.get_ledger_queries().handle_query(payload.ledger_query());
  } else if (payload.has_ledger_reply()) {
    network_.handle_ledger_reply(payload.ledger_reply());
  }
}

// While a database fills, each election would rebuild the SRLG index, and each plan would be discarded.
TimePoint SrlgPlanning::get_resume_time() const {
  const TimePoint prepare_time = network_.get_next_deadline();
  return std::max({network_.get_last_failure_time() + kFailurePause,
                   prepare_time == kNever ? TimePoint::min() : prepare_time});
}

}  // namespace pomona

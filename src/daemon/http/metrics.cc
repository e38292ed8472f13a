#include "daemon/http/metrics.h"

#include <prometheus/text_serializer.h>

#include <functional>

namespace pomona {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr double kBytesPerMegabit = 125'000;
constexpr double kSecondsPerMicrosecond = 1e-6;

class MetricSet {
 public:
  // Consecutive samples of one name form a family.
  template <typename Number>
  void add_gauge(const std::string& name, const std::string& help, Number value, Labels labels = {}) {
    add_sample(prometheus::MetricType::Gauge, name, help, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }

  void add_counter(const std::string& name, const std::string& help, double value) {
    add_sample(prometheus::MetricType::Counter, name + "_total", help, {}).counter.value = value;
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_sample(prometheus::MetricType type, const std::string& name,
                                       const std::string& help, Labels labels) {
    const std::string full_name = "pomona_" + name;
    if (families_.empty() || families_.back().name != full_name) {
      families_.push_back({.name = full_name, .help = help, .type = type});
    }
    return families_.back().metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::vector<prometheus::MetricFamily> families_;
};

double to_seconds(UnixTime time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

// A label would make a new series of each digest. 48 bits survive a sample's double and its text form.
std::uint64_t truncate_digest(std::uint64_t digest) {
  return digest >> 16U;
}

void add_router_metrics(MetricSet& metrics, const StatusView& status, UnixTime start_time) {
  metrics.add_gauge("build_info", "Always 1. The labels name the router and its version.", 1,
                    {{"router", status.name}, {"version", status.version}});
  metrics.add_gauge("start_timestamp_seconds", "When the router started.", to_seconds(start_time));
  metrics.add_gauge("ready", "Whether the router accepts tunnel writes.", status.is_ready);
  metrics.add_gauge("config_last_reload_successful",
                    "Whether the router has applied its file at the last attempt.",
                    status.configuration_error.empty());
  if (status.api_certificate_expiry) {
    metrics.add_gauge("api_certificate_expiry_timestamp_seconds", "When the API's certificate expires.",
                      to_seconds(*status.api_certificate_expiry));
  }
  if (status.switch_error) {
    metrics.add_gauge("switch_verified", "Whether the switch is known to equal the forwarding table.",
                      status.switch_error->empty());
  }
  if (status.switch_verified) {
    metrics.add_gauge("switch_verified_timestamp_seconds", "When the forwarder last found them equal.",
                      to_seconds(*status.switch_verified));
  }
  const std::string tunnels_help = "Saved tunnels of this head-end.";
  metrics.add_gauge("tunnels", tunnels_help, status.up_tunnel_count, {{"state", "up"}});
  metrics.add_gauge("tunnels", tunnels_help, status.down_tunnel_count, {{"state", "down"}});
  metrics.add_gauge("tunnels_without_standby",
                    "Protected tunnels of this head-end that have no standby path.",
                    status.missing_standby_count);
  metrics.add_gauge("drains", "Drains that this router has saved.", status.drains.size());
  metrics.add_gauge("reachable_routers", "Routers in the database.", status.reachable_router_count);
  metrics.add_gauge("database_digest", "The first 48 bits of the digest of all records.",
                    truncate_digest(status.database_digest));
  metrics.add_gauge("topology_digest", "The first 48 bits of the digest of the topology records.",
                    truncate_digest(status.topology_digest));
  metrics.add_gauge("database_changed_timestamp_seconds", "When the database last changed.",
                    to_seconds(status.database_changed));
  metrics.add_gauge("routes_changed_timestamp_seconds", "When the routes last changed.",
                    to_seconds(status.routes_changed));
}

void add_replica_metrics(MetricSet& metrics, const std::vector<ReplicaView>& replicas) {
  metrics.add_gauge("replicas", "Configured replicas of this router's request log.", replicas.size());
  for (const ReplicaView& replica : replicas) {
    metrics.add_gauge("replica_connected", "Whether the session with the replica is open.",
                      replica.is_connected, {{"replica", replica.name}});
  }
  for (const ReplicaView& replica : replicas) {
    metrics.add_gauge("replica_caught_up", "Whether the replica holds this router's state.",
                      replica.is_caught_up, {{"replica", replica.name}});
  }
}

void add_link_metrics(MetricSet& metrics, const std::vector<LinkSummary>& links) {
  const auto add_family = [&](const std::string& name, const std::string& help, auto get_value) {
    for (const LinkSummary& summary : links) {
      metrics.add_gauge("link_" + name, help, std::invoke(get_value, summary),
                        {{"link", summary.link.name}, {"neighbor", summary.link.neighbor}});
    }
  };
  const auto add_flag = [&](const std::string& name, const std::string& help, bool LinkView::* flag) {
    add_family(name, help, [flag](const LinkSummary& summary) { return summary.link.*flag; });
  };
  const auto add_rate = [&](const std::string& name, const std::string& help, Mbps LinkView::* rate) {
    add_family(name + "_bytes_per_second", help, [rate](const LinkSummary& summary) {
      return kBytesPerMegabit * static_cast<double>(summary.link.*rate);
    });
  };
  add_flag("up", "Whether the adjacency is up.", &LinkView::is_up);
  add_flag("congested", "Whether this router's direction is congested.", &LinkView::is_congested);
  add_flag("drained", "Whether the link is drained.", &LinkView::is_drained);
  add_flag("unstable", "Whether the link keeps failing, so that optional moves avoid it.",
           &LinkView::is_unstable);
  add_family("reservations", "Tunnels that reserve this router's direction.",
             &LinkSummary::reservation_count);
  add_rate("capacity", "The capacity of each direction.", &LinkView::capacity_mbps);
  add_rate("reservable", "The most that tunnels may reserve.", &LinkView::reservable_mbps);
  add_rate("reserved", "What tunnels reserve now.", &LinkView::reserved_mbps);
  add_rate("peak_reserved", "The most that tunnels have reserved.", &LinkView::peak_reserved_mbps);
  add_rate("load", "The background load from the load feed.", &LinkView::load_mbps);
  for (const auto& [link, reservation_count] : links) {
    if (link.load_age) {
      metrics.add_gauge("link_load_age_seconds", "The time since the load feed's last sample.",
                        std::chrono::duration<double>(*link.load_age).count(),
                        {{"link", link.name}, {"neighbor", link.neighbor}});
    }
  }
}

void add_counters(MetricSet& metrics, const Counters& counters) {
  constexpr std::string_view kMicrosecondsSuffix = "_us";
  for (const auto& [name, value] : counters) {
    const std::string help = "The status counter " + name + ".";
    if (name.ends_with(kMicrosecondsSuffix)) {
      metrics.add_counter(name.substr(0, name.size() - kMicrosecondsSuffix.size()) + "_seconds", help,
                          static_cast<double>(value) * kSecondsPerMicrosecond);
    } else {
      metrics.add_counter(name, help, static_cast<double>(value));
    }
  }
}

}  // namespace

std::string format_metrics(const StatusView& status, const std::vector<LinkSummary>& links,
                           UnixTime start_time) {
  MetricSet metrics;
  add_router_metrics(metrics, status, start_time);
  add_replica_metrics(metrics, status.replicas);
  add_link_metrics(metrics, links);
  add_counters(metrics, status.counters);
  return metrics.format_text();
}

}  // namespace pomona

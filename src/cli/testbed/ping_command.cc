// `lab ping`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/testbed/command_groups.h"
#include "cli/tunnel/tunnel_reference.h"
#include "formats/units/quantities.h"
#include "testbed/lab/shutdown.h"
#include "testbed/lab/tunnel_ping.h"

namespace pomona {
namespace {

constexpr Duration kMinPingInterval = std::chrono::microseconds(10);
constexpr Duration kMaxPingInterval = std::chrono::minutes(1);

struct PingCommandOptions {
  std::string reference;
  PingOptions ping;
};

ExitStatus run_ping(Application& application, const PingCommandOptions& options) {
  const Lab lab = load_lab(application);
  if (!lab.settings.has_switches) {
    throw CliError(ExitStatus::kFailed, "the lab has no switches; start it with `lab up --forwarding`");
  }
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kRead);
  const TunnelView view =
      require_value(application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name)));
  catch_interrupts();
  const PingResult result = ping_tunnel(lab, tunnel, view.spec.tail_end, options.ping);
  if (result.misdelivered_count > 0) {
    const auto last_view =
        application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name));
    if (last_view && last_view->spec.tail_end != view.spec.tail_end) {
      throw CliError(
          ExitStatus::kFailed,
          fmt::format(
              "the tail-end has changed from {} to {} during the ping, so its packets cannot be counted",
              view.spec.tail_end, last_view->spec.tail_end));
    }
  }
  print_result(application,
               {{"sent", result.sent_count},
                {"received", result.received_count},
                {"misdelivered", result.misdelivered_count},
                {"longest_gap_ms", std::chrono::duration<double, std::milli>(result.longest_gap).count()}},
               "Sent {sent}, received {received}, misdelivered {misdelivered}; the longest gap was "
               "{longest_gap_ms} ms.");
  return result.received_count > 0 && result.misdelivered_count == 0 ? ExitStatus::kDone
                                                                     : ExitStatus::kFailed;
}

}  // namespace

void add_ping_command(Application& application, CLI::App& group) {
  const auto options = std::make_shared<PingCommandOptions>();
  CLI::App& command =
      add_lab_command(application, group, "ping", "Send real packets through a tunnel, one way",
                      [&application, options] { return run_ping(application, *options); });
  add_tunnel_argument(command, options->reference);
  command.add_option("--count", options->ping.count, "The number of packets")
      ->check(CLI::Range(1, 1'000'000'000).description(""))
      ->capture_default_str();
  const auto set_interval = [options](const std::string& text) {
    const auto interval = parse_delay(text, {});
    if (!interval || *interval < kMinPingInterval || *interval > kMaxPingInterval) {
      throw CLI::ValidationError("--interval", interval ? "expected 10us to 60s" : interval.error());
    }
    options->ping.interval = *interval;
  };
  command.add_option_function<std::string>("--interval", set_interval, "The time between two packets")
      ->type_name("TIME")
      ->default_str("100ms");
}

}  // namespace pomona

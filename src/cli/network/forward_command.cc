#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <fmt/core.h>
#include <netinet/ether.h>
#include <sys/un.h>

#include <boost/asio/signal_set.hpp>
#include <regex>

#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"
#include "forwarder/forwarder.h"

namespace pomona {
namespace {

struct ForwardOptions {
  std::string router;
  std::string socket_path;
  std::string host_port;
  std::string host_mac;
  std::vector<std::string> link_ports;
};

std::string require_port_name(std::string name) {
  if (name.empty() || name.size() > openflow::kMaxPortNameBytes) {
    throw CliError(ExitStatus::kUsage, fmt::format("the port name \"{:.80}\" must have 1 to {} bytes", name,
                                                   openflow::kMaxPortNameBytes));
  }
  return name;
}

BridgeOptions make_bridge_options(const ForwardOptions& options) {
  BridgeOptions bridge{.host_port = require_port_name(options.host_port)};
  if (!options.host_mac.empty()) {
    ether_addr address{};
    // ether_aton_r ignores what follows the sixth byte.
    if (!std::regex_match(options.host_mac, std::regex("([[:xdigit:]]{1,2}:){5}[[:xdigit:]]{1,2}")) ||
        ether_aton_r(options.host_mac.c_str(), &address) == nullptr) {
      throw CliError(ExitStatus::kUsage,
                     fmt::format("--host-mac is \"{:.80}\"; expected a MAC address such as 02:00:00:00:00:01",
                                 options.host_mac));
    }
    bridge.host_mac = std::to_array(address.ether_addr_octet);
  }
  std::set<std::string> ports{bridge.host_port};
  for (const std::string& text : options.link_ports) {
    const std::size_t separator_index = text.find('=');
    const std::string link = text.substr(0, separator_index);
    if (separator_index == std::string::npos || !is_valid_name(link)) {
      throw CliError(ExitStatus::kUsage, fmt::format("--port is \"{:.80}\"; expected LINK=PORT", text));
    }
    const std::string port = require_port_name(text.substr(separator_index + 1));
    if (!bridge.ports_by_link.emplace(link, port).second || !ports.insert(port).second) {
      throw CliError(ExitStatus::kUsage, fmt::format("--port {} repeats a link or a port", text));
    }
  }
  return bridge;
}

// With --api, only the router knows its name, and it may start later. The name is then empty unless it is
// given.
std::string select_forwarded_router(Application& application, const std::string& name) {
  try {
    const std::vector<std::string> routers = select_routers(application, name);
    if (routers.size() != 1) {
      throw CliError(ExitStatus::kUsage, "name the ROUTER whose table the bridge gets");
    }
    return routers.front();
  } catch (const CliError& error) {
    if (application.get_options().api_url.empty() || error.get_status() == ExitStatus::kUsage) {
      throw;
    }
    return name;
  }
}

ExitStatus run_forwarder(Application& application, const ForwardOptions& options) {
  BridgeOptions bridge = make_bridge_options(options);
  if (constexpr std::size_t kMaxBytes = sizeof(sockaddr_un::sun_path) - 1;
      options.socket_path.size() > kMaxBytes) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--switch has over {} bytes; give a relative path", kMaxBytes));
  }
  const std::string router = select_forwarded_router(application, options.router);
  boost::asio::io_context io(1);
  const auto create_client = [&]() -> tl::expected<std::unique_ptr<ApiClient>, std::string> {
    try {
      return ApiClient::create(io, application.load_inventory(), application.get_client_options());
    } catch (const CliError& error) {
      return tl::make_unexpected(error.what());
    }
  };
  const Forwarder forwarder(io, {router, options.socket_path, std::move(bridge), create_client,
                                 [](const std::string& message) { print_error_line(message); }});
  boost::asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&io](boost::system::error_code /*error*/, int /*signal*/) { io.stop(); });
  io.run();
  return ExitStatus::kDone;
}

}  // namespace

void add_forward_command(Application& application) {
  const auto options = std::make_shared<ForwardOptions>();
  CLI::App& command = application.add_command(
      application.get_root(), "forward", "Keep an Open vSwitch bridge equal to a router's forwarding table",
      [&application, options] { return run_forwarder(application, *options); });
  command.add_option("ROUTER", options->router, "Not needed with --api");
  command
      .add_option("--switch", options->socket_path,
                  "The bridge's management socket, such as /run/openvswitch/BRIDGE.mgmt")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--host-port", options->host_port,
                  "The port where IP traffic enters and leaves the tunnels")
      ->type_name("PORT")
      ->required();
  command
      .add_option("--host-mac", options->host_mac,
                  "The destination of the frames that leave on the host port")
      ->type_name("MAC");
  command.add_option("--port", options->link_ports, "The port of a link (default: the link's name)")
      ->type_name("LINK=PORT")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace pomona

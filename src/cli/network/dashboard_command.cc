#include "cli/network/network_commands.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "dashboard/dashboard_service.h"
#include "formats/config/secrets.h"
#include "http/server/listener.h"

namespace pomona {
namespace {

struct DashboardOptions {
  std::uint16_t port = 7480;
  std::string topology_path;
};

Topology load_topology(const Application& application, const DashboardOptions& options) {
  const std::string& path =
      options.topology_path.empty() ? application.get_options().lab_directory : options.topology_path;
  return path.empty() ? Topology() : require_value(read_topology(path));
}

ExitStatus serve_dashboard(Application& application, const DashboardOptions& options) {
  boost::asio::io_context io(/*concurrency_hint=*/1);
  const auto client =
      require_value(ApiClient::create(io, application.get_inventory(), application.get_client_options()));
  const std::string key = generate_secret();
  const auto service =
      std::make_shared<DashboardService>(io, *client, load_topology(application, options), key);
  const auto listener = require_value(
      HttpListener::listen(io, {.port = options.port, .max_body_bytes = 0}, service), ExitStatus::kFailed);
  boost::asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&io](boost::system::error_code /*error*/, int /*signal*/) { io.stop(); });

  // A browser never sends the fragment, so the key appears in no request line.
  const std::string url = fmt::format("http://127.0.0.1:{}/#key={}", listener->get_port(), key);
  print_document(application.get_options().is_json, {{"url", url}},
                 [&](const Json& /*document*/) { print_line(url); });
  std::fflush(stdout);
  print_error_line("Open this address in a browser. Ctrl-C stops the dashboard.");
  io.run();
  return ExitStatus::kDone;
}

}  // namespace

void add_dashboard_command(Application& application) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App& command =
      application.add_command(application.get_root(), "dashboard", "Serve a live, read-only map on loopback",
                              [&application, options] { return serve_dashboard(application, *options); });
  command.add_option("--port", options->port, "The port on 127.0.0.1; 0 selects a free one")
      ->capture_default_str();
  command
      .add_option("--topology", options->topology_path,
                  "The routers' coordinates (default: the lab's topology)")
      ->type_name("FILE");
}

}  // namespace pomona

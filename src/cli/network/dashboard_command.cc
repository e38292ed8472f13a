#include "cli/network/network_commands.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "dashboard/dashboard_service.h"
#include "formats/config/secrets.h"
#include "formats/files/files.h"
#include "http/server/listener.h"

namespace pomona {
namespace {

struct DashboardOptions {
  std::uint16_t port = 7480;
  std::string topology_path;
};

// Follows the files, which `lab apply` and `config generate` replace. An unreadable one changes nothing.
class NetworkFiles {
 public:
  NetworkFiles(Application& application, boost::asio::io_context& io, const DashboardOptions& options)
      : application_(application),
        io_(io),
        topology_path_(options.topology_path.empty() ? application.get_options().lab_directory
                                                     : options.topology_path),
        topology_(topology_path_.empty() ? Topology() : require_value(read_topology(topology_path_))) {}

  Topology load_topology() {
    return topology_ = topology_path_.empty() ? topology_ : read_topology(topology_path_).value_or(topology_);
  }

  std::unique_ptr<ApiClient> load_client() {
    if (endpoints_.empty()) {
      return create_client_if_changed(application_.get_inventory());
    }
    try {
      return application_.get_options().api_url.empty()
                 ? create_client_if_changed(application_.load_inventory())
                 : nullptr;
    } catch (const CliError&) {
      return nullptr;
    }
  }

 private:
  std::unique_ptr<ApiClient> create_client_if_changed(const Inventory& inventory) {
    std::vector<std::string> endpoints{inventory.token, read_file(inventory.ca_file).value_or("")};
    for (const InventoryRouter& router : inventory.routers) {
      endpoints.insert(endpoints.end(), {router.name, router.api});
    }
    if (endpoints == endpoints_) {
      return nullptr;
    }
    ClientOptions options = application_.get_client_options();
    options.repeats_postponed_reads = false;  // The page shows the refusal, and polls again.
    auto client = require_value(ApiClient::create(io_, inventory, options));
    endpoints_ = std::move(endpoints);
    return client;
  }

  Application& application_;
  boost::asio::io_context& io_;
  std::string topology_path_;
  Topology topology_;
  std::vector<std::string> endpoints_;  // The fields of the inventory that the current client depends on.
};

ExitStatus serve_dashboard(Application& application, const DashboardOptions& options) {
  boost::asio::io_context io(/*concurrency_hint=*/1);
  NetworkFiles files(application, io, options);
  const std::string key = generate_secret();
  const auto service = std::make_shared<DashboardService>(
      io, [&files] { return files.load_client(); }, [&files] { return files.load_topology(); }, key);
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

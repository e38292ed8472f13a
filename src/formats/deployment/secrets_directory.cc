#include "formats/deployment/secrets_directory.h"

#include "formats/config/secrets.h"
#include "formats/deployment/certificate.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;
using Status = tl::expected<void, std::string>;

constexpr const char* kNetworkKeyFile = "network.key";
constexpr const char* kAdminTokenFile = "admin.token";
constexpr const char* kReadOnlyTokenFile = "read-only.token";
constexpr const char* kTrustedCertificatesFile = "trusted.pem";

fs::path get_certificate_file(const fs::path& directory, const std::string& host) {
  return directory / ("api-" + host + ".crt");
}

fs::path get_private_key_file(const fs::path& directory, const std::string& host) {
  return directory / ("api-" + host + ".key");
}

// Returns the PEM text of the host's certificate.
tl::expected<std::string, std::string> provide_certificate(const fs::path& directory, const Host& host) {
  const fs::path certificate_file = get_certificate_file(directory, host.name);
  if (auto existing = read_file(certificate_file); existing && is_valid_certificate(*existing, host)) {
    return existing;
  }
  return generate_certificate(host).and_then([&](const Certificate& generated) {
    return write_file(get_private_key_file(directory, host.name), generated.private_key_pem,
                      FileAccess::kOwnerOnly)
        .and_then([&] { return write_file(certificate_file, generated.certificate_pem); })
        .map([&] { return generated.certificate_pem; });
  });
}

Status create_missing_certificates(const fs::path& directory, const DeploymentPlan& plan) {
  std::string trusted_pem;
  for (const Host& host : plan.hosts) {
    const auto certificate_pem = provide_certificate(directory, host);
    if (!certificate_pem) {
      return tl::unexpected(certificate_pem.error());
    }
    trusted_pem += *certificate_pem;
  }
  return write_file(directory / kTrustedCertificatesFile, trusted_pem);
}

}  // namespace

Status create_missing_secrets(const fs::path& directory, const DeploymentPlan& plan) {
  Status status = create_directory_tree(directory);
  for (const char* name : {kNetworkKeyFile, kAdminTokenFile, kReadOnlyTokenFile}) {
    if (std::error_code error; status && !exists(directory / name, error)) {
      status = write_secret_file({generate_secret()}, directory / name);
    }
  }
  if (status && uses_api_tls(plan)) {
    status = create_missing_certificates(directory, plan);
  }
  return status.and_then([&] { return sync_directory(directory); });
}

std::vector<fs::path> set_secret_paths(RouterConfig& config, const fs::path& directory,
                                       const DeploymentPlan& plan) {
  std::vector paths{config.network_key_file = directory / kNetworkKeyFile,
                    config.api.admin_token_file = directory / kAdminTokenFile,
                    config.api.read_only_token_file = directory / kReadOnlyTokenFile};
  if (uses_api_tls(plan)) {
    const std::string& host = plan.routers.at(config.settings.name).host;
    paths.push_back(config.api.certificate_file = get_certificate_file(directory, host));
    paths.push_back(config.api.private_key_file = get_private_key_file(directory, host));
  }
  return paths;
}

tl::expected<Inventory, std::string> make_inventory(const Topology& topology, const DeploymentPlan& plan,
                                                    const fs::path& directory) {
  const auto admin_tokens = read_secret_file(directory / kAdminTokenFile);
  const auto read_only_tokens = read_secret_file(directory / kReadOnlyTokenFile);
  if (!admin_tokens || !read_only_tokens) {
    return tl::unexpected(admin_tokens ? read_only_tokens.error() : admin_tokens.error());
  }
  Inventory inventory{.token = admin_tokens->front(), .read_only_token = read_only_tokens->front()};
  const std::string scheme = uses_api_tls(plan) ? "https://" : "http://";
  if (uses_api_tls(plan)) {
    inventory.ca_file = directory.filename() / kTrustedCertificatesFile;
  }
  for (const TopologyRouter& router : topology.routers) {
    inventory.routers.push_back(
        {.name = router.name, .api = scheme + format_endpoint(get_api_endpoint(plan, router.name))});
  }
  return inventory;
}

}  // namespace pomona

#include "formats/deployment/secrets_directory.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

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

// The key may be an operator's, so it is renamed and not overwritten.
Status replace_private_key(const fs::path& file, const std::string& private_key_pem) {
  std::error_code error;
  for (int number = 1; exists(file, error); ++number) {
    if (const fs::path backup = fmt::format("{}.{}", file.string(), number); !exists(backup, error)) {
      fs::rename(file, backup, error);
    }
    if (error) {
      return tl::unexpected(fmt::format("{}: {}", file.string(), error.message()));
    }
  }
  return write_file(file, private_key_pem, FileAccess::kOwnerOnly);
}

// Returns the PEM text of the host's certificate.
tl::expected<std::string, std::string> provide_certificate(const fs::path& directory, const Host& host) {
  const fs::path certificate_file = get_certificate_file(directory, host.name);
  if (std::error_code ignored; exists(certificate_file, ignored)) {
    auto existing = read_file(certificate_file);
    const auto error = existing ? find_certificate_error(*existing, host) : std::nullopt;
    if (!error) {
      return existing;
    }
    if (!find_generated_host(*existing)) {
      return tl::unexpected(fmt::format("{}: {}; replace the file, or delete it to get a self-signed one",
                                        certificate_file.string(), *error));
    }
  }
  return generate_certificate(host).and_then([&](const Certificate& generated) {
    return replace_private_key(get_private_key_file(directory, host.name), generated.private_key_pem)
        .and_then([&] { return write_file(certificate_file, generated.certificate_pem); })
        .map([&] { return generated.certificate_pem; });
  });
}

// Adds the certificates of the hosts to the trusted ones. Of the others it removes only generated ones.
Status update_certificates(const fs::path& directory, const DeploymentPlan& plan, bool keeps_replaced) {
  const fs::path trusted_file = directory / kTrustedCertificatesFile;
  std::error_code ignored;
  auto trusted_pem = exists(trusted_file, ignored) ? read_file(trusted_file) : std::string();
  if (!trusted_pem) {
    return tl::unexpected(trusted_pem.error());
  }
  std::set<std::string> current_certificates;
  for (const Host& host : plan.hosts) {
    const auto pem = provide_certificate(directory, host);
    if (!pem) {
      return tl::unexpected(pem.error());
    }
    for (const std::string& certificate : split_certificates(*pem)) {
      current_certificates.insert(certificate);
      if (trusted_pem->find(certificate) == std::string::npos) {
        *trusted_pem +=
            (trusted_pem->empty() || trusted_pem->ends_with('\n') ? "" : "\n") + certificate + '\n';
      }
    }
  }
  for (const std::string& certificate : split_certificates(*trusted_pem)) {
    const auto host = find_generated_host(certificate);
    if (host && !current_certificates.contains(certificate) &&
        (!keeps_replaced || std::ranges::count(plan.hosts, *host, &Host::name) == 0)) {
      absl::StrReplaceAll({{certificate + '\n', ""}, {certificate, ""}}, &*trusted_pem);
    }
  }
  return write_file(trusted_file, *trusted_pem);
}

Status copy_token_hashes(const fs::path& source, const fs::path& target) {
  return read_secret_file(source).and_then([&](std::vector<std::string> tokens) {
    for (std::string& token : tokens) {
      token = is_token_hash(token) ? token : hash_token(token);
    }
    return write_secret_file(tokens, target);
  });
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
    status = update_certificates(directory, plan, true);
  }
  return status.and_then([&] { return sync_directory(directory); });
}

Status prune_trusted_certificates(const fs::path& directory, const DeploymentPlan& plan) {
  return uses_api_tls(plan) ? update_certificates(directory, plan, false) : Status();
}

Status copy_host_secrets(const fs::path& directory, const fs::path& target_directory,
                         const DeploymentPlan& plan, const std::string& host) {
  std::vector<fs::path> files{kNetworkKeyFile};
  if (uses_api_tls(plan)) {
    files.insert(files.end(), {get_certificate_file({}, host), get_private_key_file({}, host)});
  }
  Status status = create_directory_tree(target_directory);
  for (const fs::path& file : files) {
    status = status.and_then([&] { return read_file(directory / file); })
                 .and_then([&](const std::string& content) {
                   return write_file(target_directory / file, content, FileAccess::kOwnerOnly);
                 });
  }
  for (const char* file : {kAdminTokenFile, kReadOnlyTokenFile}) {
    status = status.and_then([&] { return copy_token_hashes(directory / file, target_directory / file); });
  }
  return status;
}

void set_secret_paths(RouterConfig& config, const fs::path& directory, const DeploymentPlan& plan) {
  config.network_key_file = directory / kNetworkKeyFile;
  config.api.admin_token_file = directory / kAdminTokenFile;
  config.api.read_only_token_file = directory / kReadOnlyTokenFile;
  if (uses_api_tls(plan)) {
    const std::string& host = plan.routers.at(config.settings.name).host;
    config.api.certificate_file = get_certificate_file(directory, host);
    config.api.private_key_file = get_private_key_file(directory, host);
  }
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

#include "formats/deployment/secrets_directory.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "formats/config/secrets.h"
#include "formats/deployment/certificate.h"
#include "formats/deployment/numbered_backup.h"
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

// Returns the chain that a host serves. An authority's bundle can hold an expired cross-signature.
tl::expected<std::string, std::string> read_served_chain(const fs::path& file) {
  return read_file(file).map([&](const std::string& pem) {
    return remove_unused_invalid_certificates(
        pem, read_file(file.parent_path() / kTrustedCertificatesFile).value_or(""));
  });
}

// Returns the PEM text of `file`, or an empty one if the host needs a new self-signed certificate.
tl::expected<std::string, std::string> read_valid_certificate(const fs::path& file, const Host& host) {
  if (std::error_code ignored; !exists(file, ignored)) {
    return "";
  }
  auto existing = read_served_chain(file);
  const auto error = existing ? find_certificate_error(*existing, host) : std::nullopt;
  if (!error) {
    return existing;
  }
  if (!find_generated_host(*existing)) {
    return tl::unexpected(fmt::format("{}: {}; replace the file, or delete it to get a self-signed one",
                                      file.string(), *error));
  }
  return "";
}

// Returns the PEM text of the host's certificate.
tl::expected<std::string, std::string> provide_certificate(const fs::path& directory, const Host& host) {
  const fs::path certificate_file = get_certificate_file(directory, host.name);
  if (auto existing = read_valid_certificate(certificate_file, host); !existing || !existing->empty()) {
    return existing;
  }
  const fs::path key_file = get_private_key_file(directory, host.name);
  // The old certificate goes first, so that an interrupt does not leave it beside the new key.
  return generate_certificate(host).and_then([&](const Certificate& generated) {
    return move_to_numbered_backup(certificate_file)
        .and_then([&] { return move_to_numbered_backup(key_file); })
        .and_then([&] { return write_file(key_file, generated.private_key_pem, FileAccess::kOwnerOnly); })
        .and_then([&] { return write_file(certificate_file, generated.certificate_pem); })
        .map([&] { return generated.certificate_pem; });
  });
}

// Returns the host name under which the certificate of `host` is stored: the one that its address had in
// `previous`, unless the operator has provided a certificate under the new name.
std::string find_certificate_name(const fs::path& directory, const DeploymentPlan& previous,
                                  const Host& host) {
  const auto former = std::ranges::find(previous.hosts, host.address, &Host::address);
  std::error_code ignored;
  if (former == previous.hosts.end() || !exists(get_certificate_file(directory, former->name), ignored)) {
    return host.name;
  }
  const std::string pem =
      read_valid_certificate(get_certificate_file(directory, host.name), host).value_or("");
  return !pem.empty() && !find_generated_host(pem) ? host.name : former->name;
}

// Returns whether a router may run at an address that `certificate` names.
bool is_certificate_in_use(const std::string& certificate, const DeploymentPlan& plan) {
  std::set<std::string> addresses;
  for (const auto& [router, placement] : plan.routers) {
    addresses.insert(get_api_endpoint(plan, router).host);
    std::ranges::transform(placement.former_apis, std::inserter(addresses, addresses.end()),
                           &ApiLocation::address);
  }
  return std::ranges::any_of(addresses, [&](const std::string& address) {
    return !find_certificate_error(certificate, {.address = address});
  });
}

// Adds the hosts' self-signed certificates to the trusted ones. Of the others it removes only generated ones.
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
      // OpenSSL would prefer a trusted cross-signature to the root of the same name.
      if (is_self_signed(certificate) && trusted_pem->find(certificate) == std::string::npos) {
        *trusted_pem +=
            (trusted_pem->empty() || trusted_pem->ends_with('\n') ? "" : "\n") + certificate + '\n';
      }
    }
  }
  for (const std::string& certificate : split_certificates(*trusted_pem)) {
    const auto host = find_generated_host(certificate);
    if (host && !current_certificates.contains(certificate) &&
        (!keeps_replaced || (std::ranges::count(plan.hosts, *host, &Host::name) == 0 &&
                             !is_certificate_in_use(certificate, plan)))) {
      absl::StrReplaceAll({{certificate + '\n', ""}, {certificate, ""}}, &*trusted_pem);
    }
  }
  return write_file(trusted_file, *trusted_pem);
}

// Returns the name of each value that the hosts' copies of `file` list, by the value's hash. It is empty for
// a value without a name.
SecretNames read_deployed_names(const fs::path& file, const DeploymentPlan& plan) {
  SecretNames names_by_hash;
  for (const Host& host : plan.hosts) {
    SecretNames names;
    const fs::path copy =
        file.parent_path().parent_path() / "hosts" / host.name / "secrets" / file.filename();
    for (const std::string& value : read_secret_file(copy, &names).value_or(std::vector<std::string>())) {
      names_by_hash.emplace(get_listed_hash(value), names[value]);
    }
  }
  return names_by_hash;
}

// A value that is appended to a file without a final line feed joins the last one. A rollout would then end
// the old value at once, and accept neither.
Status check_joined_secrets(const fs::path& file, const DeploymentPlan& previous) {
  constexpr std::size_t kMaxCheckedLength = 256;  // Each prefix costs a hash.
  if (std::error_code ignored; !exists(file, ignored)) {
    return {};
  }
  return read_secret_file(file).and_then([&](std::vector<std::string> values) -> Status {
    SecretNames removed = read_deployed_names(file, previous);
    std::erase_if(values,
                  [&](const std::string& value) { return removed.erase(get_listed_hash(value)) > 0; });
    for (const std::string& value : values) {
      for (std::size_t length = kMinSecretLength;
           length + kMinSecretLength <= value.size() && length <= kMaxCheckedLength; ++length) {
        if (removed.contains(get_listed_hash(value.substr(0, length)))) {
          return tl::unexpected(
              fmt::format("{}: a line joins a deployed value and a new one; insert a line break after its "
                          "first {} characters",
                          file.string(), length));
        }
      }
    }
    return {};
  });
}

// The inventory keeps its token while `file` lists it, since the routers may not accept a newer one yet. It
// must not act as another user, and a hash is no token. So the successor is the first token with the same
// name, or else without a name. The result is empty if the inventory has never had one: `--token-file` may
// supply it.
tl::expected<std::string, std::string> choose_inventory_token(const fs::path& file,
                                                              std::string Inventory::* field,
                                                              const DeploymentPlan& plan) {
  using Result = tl::expected<std::string, std::string>;
  SecretNames names;
  return read_secret_file(file, &names).and_then([&](std::vector<std::string> tokens) {
    std::erase_if(tokens, is_token_hash);
    const auto previous = read_inventory(file.parent_path().parent_path() / "inventory.json");
    const std::string present_token = previous ? (*previous).*field : "";
    if (std::ranges::count(tokens, present_token) > 0) {
      return Result(present_token);
    }
    for (const std::string& name :
         {read_deployed_names(file, plan)[hash_token(present_token)], std::string()}) {
      if (const auto token =
              std::ranges::find(tokens, name, [&](const std::string& value) { return names[value]; });
          token != tokens.end()) {
        return Result(*token);
      }
    }
    if (present_token.empty()) {
      return Result(previous || tokens.empty() ? "" : tokens.front());
    }
    return Result(
        tl::unexpect,
        fmt::format("{} no longer lists the token of inventory.json, and each other line is a hash or "
                    "the token of a named user; add a token without name=, and roll it out before you "
                    "remove the old one",
                    file.string()));
  });
}

// A recorded handshake lets anyone test guesses of a key. One that a host already has stays valid until the
// operator rotates it, and so does any key of a deployed network whose hosts' copies are lost.
Status check_network_keys(const fs::path& directory, const DeploymentPlan& previous) {
  auto keys = read_secret_file(directory / kNetworkKeyFile);
  if (!keys) {
    return tl::unexpected(keys.error());
  }
  std::erase_if(*keys, std::not_fn(is_guessable_secret));
  bool are_old_keys_known = previous.hosts.empty();
  for (const Host& host : previous.hosts) {
    if (const auto old_keys =
            read_secret_file(directory.parent_path() / "hosts" / host.name / "secrets" / kNetworkKeyFile)) {
      are_old_keys_known = true;
      std::erase_if(*keys, [&](const std::string& key) { return std::ranges::count(*old_keys, key) > 0; });
    }
  }
  if (!keys->empty() && are_old_keys_known) {
    return tl::unexpected(
        fmt::format("{}: a new key is short or regular, so it could be guessed from a recorded handshake; "
                    "use the output of `openssl rand -hex 32`",
                    (directory / kNetworkKeyFile).string()));
  }
  return {};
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

Status check_secrets(const fs::path& directory, const DeploymentPlan& previous, const DeploymentPlan& plan) {
  for (const char* name : {kNetworkKeyFile, kAdminTokenFile, kReadOnlyTokenFile}) {
    if (const Status status = check_joined_secrets(directory / name, previous); !status) {
      return status;
    }
  }
  if (std::error_code ignored; exists(directory / kNetworkKeyFile, ignored)) {
    if (const Status status = check_network_keys(directory, previous); !status) {
      return status;
    }
  }
  for (const auto& [name, field] : {std::pair(kAdminTokenFile, &Inventory::token),
                                    std::pair(kReadOnlyTokenFile, &Inventory::read_only_token)}) {
    if (std::error_code ignored; exists(directory / name, ignored)) {
      if (const auto token = choose_inventory_token(directory / name, field, previous); !token) {
        return tl::unexpected(token.error());
      }
    }
  }
  for (const Host& host : uses_api_tls(plan) ? plan.hosts : std::vector<Host>()) {
    const std::string name = find_certificate_name(directory, previous, host);
    const fs::path key_file = get_private_key_file(directory, name);
    const auto pem = read_valid_certificate(get_certificate_file(directory, name), host);
    const auto key_pem = pem && !pem->empty() ? read_file(key_file) : pem;
    if (!key_pem) {
      return tl::unexpected(key_pem.error());
    }
    if (!pem->empty() && !is_matching_key(*pem, *key_pem)) {
      return tl::unexpected(fmt::format("{}: expected the unencrypted private key of {}", key_file.string(),
                                        get_certificate_file({}, name).string()));
    }
  }
  return {};
}

tl::expected<std::map<std::string, std::string>, std::string> stage_renamed_certificates(
    const fs::path& directory, const DeploymentPlan& previous, const DeploymentPlan& plan) {
  std::map<std::string, std::string> renames;
  Status status;
  for (const Host& host : plan.hosts) {
    if (const std::string name = find_certificate_name(directory, previous, host); name != host.name) {
      for (const auto get_file : {get_certificate_file, get_private_key_file}) {
        const std::string target = get_file({}, host.name);
        const std::string staged = target + ".staged";
        renames.emplace(staged, target);
        // Otherwise it would outlast a later rotation under its old name.
        if (std::ranges::count(plan.hosts, name, &Host::name) == 0) {
          renames.emplace(get_file({}, name), get_file({}, name) += ".renamed");
        }
        status = status.and_then([&] { return read_file(get_file(directory, name)); })
                     .and_then([&](const std::string& pem) {
                       return write_file(directory / staged, pem, FileAccess::kOwnerOnly);
                     });
      }
    }
  }
  return status.map([&] { return renames; });
}

tl::expected<std::string, std::string> read_known_certificates(const fs::path& directory,
                                                               const DeploymentPlan& plan) {
  std::error_code ignored;
  auto known_pem = exists(directory / kTrustedCertificatesFile, ignored)
                       ? read_file(directory / kTrustedCertificatesFile)
                       : std::string();
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    const std::string pem = entry.path().extension() == ".crt" ? read_file(entry.path()).value_or("") : "";
    if (known_pem && !pem.empty() && find_generated_host(pem) &&
        std::ranges::all_of(
            plan.hosts, [&](const Host& host) { return find_certificate_error(pem, host).has_value(); })) {
      *known_pem += '\n' + pem;
    }
  }
  return known_pem;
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
    status = status
                 .and_then([&] {
                   return file == get_certificate_file({}, host) ? read_served_chain(directory / file)
                                                                 : read_file(directory / file);
                 })
                 .and_then([&](const std::string& content) {
                   return write_file(target_directory / file, content, FileAccess::kOwnerOnly);
                 });
  }
  for (const char* file : {kAdminTokenFile, kReadOnlyTokenFile}) {
    status = status.and_then([&] { return copy_token_hashes(directory / file, target_directory / file); });
  }
  return status;
}

bool is_host_certificate_file(const fs::path& file, const fs::path& directory, const DeploymentPlan& plan) {
  return std::ranges::any_of(plan.hosts,
                             [&](const Host& host) { return file == get_certificate_file({}, host.name); }) ||
         (file.string().starts_with("api-") &&
          (exists(directory / file) || exists(directory / file += ".renamed")));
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
  const auto admin_token = choose_inventory_token(directory / kAdminTokenFile, &Inventory::token, plan);
  const auto read_only_token =
      choose_inventory_token(directory / kReadOnlyTokenFile, &Inventory::read_only_token, plan);
  if (!admin_token || !read_only_token) {
    return tl::unexpected(admin_token ? read_only_token.error() : admin_token.error());
  }
  Inventory inventory{.token = *admin_token, .read_only_token = *read_only_token};
  if (uses_api_tls(plan)) {
    inventory.ca_file = directory.filename() / kTrustedCertificatesFile;
  }
  for (const TopologyRouter& router : topology.routers) {
    inventory.routers.push_back(
        {.name = router.name, .api = format_api_url(get_api_location(plan, router.name))});
  }
  return inventory;
}

}  // namespace pomona

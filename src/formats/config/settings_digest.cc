#include "formats/config/settings_digest.h"

#include "formats/config/secrets.h"

namespace pomona {

std::string compute_text_digest(std::string_view text) {
  constexpr std::size_t kDigitCount = 16;
  const std::string hash = hash_token(text);
  return hash.substr(hash.size() - kDigitCount);
}

std::string compute_settings_digest(const RouterConfig& config) {
  RouterConfig covered{.tls_group = config.tls_group, .limits = config.limits};
  covered.settings.network_id = config.settings.network_id;
  covered.settings.flooding = config.settings.flooding;
  covered.settings.timers = config.settings.timers;
  covered.settings.max_tunnels = config.settings.max_tunnels;
  covered.settings.max_change_bytes = config.settings.max_change_bytes;
  covered.settings.restoration = config.settings.restoration;
  return compute_text_digest(format_router_config(covered));
}

std::string compute_peer_address_digest(const RouterConfig& config) {
  std::string text;
  for (const auto& [name, link] : config.links) {
    text += "link " + name + " " + format_endpoint(link.address) + "\n";
  }
  for (const auto& [name, address] : config.replica_addresses) {
    text += "replica " + name + " " + format_endpoint(address) + "\n";
  }
  return compute_text_digest(text);
}

}  // namespace pomona

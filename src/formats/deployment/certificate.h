// The TLS identity of a host's APIs.
#pragma once

#include "formats/deployment/hosts.h"

namespace pomona {

struct Certificate {
  std::string certificate_pem;
  std::string private_key_pem;
};

// Returns a new key and a self-signed certificate for `host.address`. Clients trust the certificate itself,
// so there is no authority whose key could sign for another host.
tl::expected<Certificate, std::string> generate_certificate(const Host& host);

// Returns why `certificate_pem` is not a current certificate for `host.address`, or nullopt.
std::optional<std::string> find_certificate_error(const std::string& certificate_pem, const Host& host);

// Returns whether `private_key_pem` is unencrypted, and is the key of `certificate_pem`.
bool is_matching_key(const std::string& certificate_pem, const std::string& private_key_pem);

bool is_self_signed(const std::string& certificate_pem);

// Returns the name of the host for which generate_certificate made `certificate_pem`, or nullopt for a
// certificate of another origin.
std::optional<std::string> find_generated_host(const std::string& certificate_pem);

// Returns `chain_pem` without the certificates after the first that are not valid now, if the remainder leads
// to a root in `trusted_pem`. Otherwise returns `chain_pem`.
std::string remove_unused_invalid_certificates(const std::string& chain_pem, const std::string& trusted_pem);

// Returns the certificates of a PEM file, each as its exact text without the last line feed.
std::vector<std::string> split_certificates(const std::string& pem);

}  // namespace pomona

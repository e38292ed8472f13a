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

// Returns whether `certificate_pem` is a certificate for `host.address` that has not expired.
bool is_valid_certificate(const std::string& certificate_pem, const Host& host);

}  // namespace pomona

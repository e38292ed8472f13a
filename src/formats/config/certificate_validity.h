// The validity period of an X.509 certificate.
#pragma once

#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "core/model/units.h"

namespace pomona {

struct CertificateValidity {
  UnixTime start;
  UnixTime end;
  std::size_t first_expiring_index = 0;  // In the chain.
  std::string digest;                    // Identifies the certificates.
  UnixTime leaf_start;
  UnixTime leaf_end;
};

// Returns the period in which every certificate of the chain `pem` is valid.
tl::expected<CertificateValidity, std::string> parse_certificate_validity(const std::string& pem);

// Returns a message if the system's clock is outside `validity`, or nullopt.
std::optional<std::string> find_validity_error(const CertificateValidity& validity);
// The same for the first certificate alone. Only a client's roots decide whether it needs the others.
std::optional<std::string> find_leaf_validity_error(const CertificateValidity& validity);

}  // namespace pomona

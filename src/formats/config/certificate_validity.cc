#include "formats/config/certificate_validity.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <memory>

#include "formats/config/settings_digest.h"

namespace pomona {
namespace {

UnixTime convert_certificate_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return UnixTime(std::chrono::seconds(timegm(&fields)));
}

std::string format_certificate_time(UnixTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  return fmt::format("{:%FT%TZ}", fmt::gmtime(seconds.count()));
}

}  // namespace

tl::expected<CertificateValidity, std::string> parse_certificate_validity(const std::string& pem) {
  const std::unique_ptr<BIO, void (*)(BIO*)> text(BIO_new_mem_buf(pem.c_str(), -1), BIO_free_all);
  std::optional<CertificateValidity> validity;
  std::size_t index = 0;
  while (const std::unique_ptr<X509, void (*)(X509*)> certificate{
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free}) {
    const UnixTime start = convert_certificate_time(X509_get0_notBefore(certificate.get()));
    const UnixTime end = convert_certificate_time(X509_get0_notAfter(certificate.get()));
    if (!validity) {
      validity = {.start = start, .end = end, .leaf_start = start, .leaf_end = end};
    }
    validity->start = std::max(validity->start, start);
    if (end < validity->end) {
      validity->end = end;
      validity->first_expiring_index = index;
    }
    std::array<unsigned char, SHA256_DIGEST_LENGTH> fingerprint{};
    X509_digest(certificate.get(), EVP_sha256(), fingerprint.data(), nullptr);
    validity->digest =
        compute_text_digest(validity->digest + std::string(fingerprint.begin(), fingerprint.end()));
    ++index;
  }
  ERR_clear_error();
  if (!validity) {
    return tl::unexpected<std::string>("the file holds no PEM certificate");
  }
  return *validity;
}

std::optional<std::string> find_validity_error(const CertificateValidity& validity) {
  const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  if (now > validity.end) {
    return "the certificate expired at " + format_certificate_time(validity.end) +
           (validity.first_expiring_index == 0
                ? ""
                : fmt::format(
                      "; it is number {} of the chain: renew it, or remove it if clients do not need it",
                      validity.first_expiring_index + 1));
  }
  if (now < validity.start) {
    return "the certificate is not valid before " + format_certificate_time(validity.start);
  }
  return std::nullopt;
}

std::optional<std::string> find_leaf_validity_error(const CertificateValidity& validity) {
  return find_validity_error({.start = validity.leaf_start, .end = validity.leaf_end});
}

}  // namespace pomona

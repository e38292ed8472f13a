#include "formats/deployment/certificate.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "formats/config/certificate_validity.h"
#include "formats/config/endpoint.h"
#include "formats/config/secrets.h"

namespace pomona {
namespace {

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

constexpr int kValidityDays = 3650;

Owner<X509> parse_certificate(const std::string& pem) {
  const Owner<BIO> text(BIO_new_mem_buf(pem.c_str(), -1), BIO_free_all);
  return {PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free};
}

bool add_name_entry(X509_NAME* name, int identifier, const std::string& value) {
  return X509_NAME_add_entry_by_NID(name, identifier, MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1;
}

bool is_ip_address(const std::string& address) {
  return Owner<ASN1_OCTET_STRING>(a2i_IPADDRESS(remove_zone(address).c_str()), ASN1_OCTET_STRING_free) !=
         nullptr;
}

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const Owner<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()),
                                        X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool fill_certificate(X509* certificate, EVP_PKEY* key, const Host& host) {
  constexpr int kSerialNumberBits = 127;
  const Owner<BIGNUM> serial_number(BN_new(), BN_free);
  X509_NAME* name = X509_get_subject_name(certificate);
  // The validity starts a day early, for hosts whose clocks are behind.
  return serial_number &&
         BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) != nullptr &&
         add_name_entry(name, NID_commonName, host.name) &&
         // OpenSSL finds a trusted certificate by its subject, so those of a rotation must differ in it.
         add_name_entry(name, NID_serialNumber, generate_secret().substr(0, 16)) &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_subject_alt_name,
                       (is_ip_address(host.address) ? "IP:" : "DNS:") + remove_zone(host.address)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string get_text(const Owner<BIO>& buffer) {
  char* bytes = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &bytes);
  return {bytes, static_cast<std::size_t>(size)};
}

bool is_trusted_chain(const std::vector<std::string>& chain, const std::string& trusted_pem) {
  const Owner<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  for (const std::string& pem : split_certificates(trusted_pem)) {
    X509_STORE_add_cert(store.get(), parse_certificate(pem).get());
  }
  const Owner<STACK_OF(X509)> certificates(
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); });
  for (const std::string& pem : chain) {
    if (const Owner<X509> certificate = parse_certificate(pem)) {
      X509_add_cert(certificates.get(), certificate.get(), X509_ADD_FLAG_UP_REF);
    }
  }
  const Owner<X509_STORE_CTX> context(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  const bool is_trusted = X509_STORE_CTX_init(context.get(), store.get(), nullptr, certificates.get()) == 1 &&
                          X509_STORE_CTX_verify(context.get()) == 1;
  ERR_clear_error();
  return is_trusted;
}

}  // namespace

tl::expected<Certificate, std::string> generate_certificate(const Host& host) {
  const Owner<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Owner<X509> certificate(X509_new(), X509_free);
  const Owner<BIO> key_text(BIO_new(BIO_s_mem()), BIO_free_all);
  const Owner<BIO> certificate_text(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!key || !certificate || !key_text || !certificate_text ||
      !fill_certificate(certificate.get(), key.get(), host) ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return tl::unexpected(fmt::format("cannot make a certificate for {}: {}", host.address,
                                      ERR_error_string(ERR_get_error(), nullptr)));
  }
  return Certificate{get_text(certificate_text), get_text(key_text)};
}

std::optional<std::string> find_certificate_error(const std::string& certificate_pem, const Host& host) {
  const auto validity = parse_certificate_validity(certificate_pem);
  if (auto error = validity ? find_validity_error(*validity) : validity.error()) {
    return error;
  }
  const Owner<X509> certificate = parse_certificate(certificate_pem);
  if ((is_ip_address(host.address)
           ? X509_check_ip_asc(certificate.get(), remove_zone(host.address).c_str(), 0)
           : X509_check_host(certificate.get(), host.address.c_str(), 0, 0, nullptr)) != 1) {
    return fmt::format("the certificate does not name {}, the address of the host {}", host.address,
                       host.name);
  }
  return std::nullopt;
}

bool is_matching_key(const std::string& certificate_pem, const std::string& private_key_pem) {
  const Owner<BIO> text(BIO_new_mem_buf(private_key_pem.c_str(), -1), BIO_free_all);
  std::string passphrase;  // Without one, OpenSSL would prompt for it.
  const Owner<EVP_PKEY> key(PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, passphrase.data()),
                            EVP_PKEY_free);
  const bool is_matching =
      key && X509_check_private_key(parse_certificate(certificate_pem).get(), key.get()) == 1;
  ERR_clear_error();
  return is_matching;
}

bool is_self_signed(const std::string& certificate_pem) {
  const Owner<X509> certificate = parse_certificate(certificate_pem);
  return certificate && X509_self_signed(certificate.get(), 0) == 1;
}

std::optional<std::string> find_generated_host(const std::string& certificate_pem) {
  const auto validity = parse_certificate_validity(certificate_pem);
  // The two ends of the period come from two readings of the clock.
  if (!validity || std::chrono::round<std::chrono::minutes>(validity->end - validity->start) !=
                       std::chrono::days(kValidityDays + 1)) {
    return std::nullopt;
  }
  const Owner<X509> certificate = parse_certificate(certificate_pem);
  std::array<char, ub_common_name + 1> name{};
  if (X509_self_signed(certificate.get(), 0) != 1 || X509_check_ca(certificate.get()) != 0 ||
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, name.data(),
                                name.size()) < 0) {
    return std::nullopt;
  }
  return name.data();
}

std::string remove_unused_invalid_certificates(const std::string& chain_pem, const std::string& trusted_pem) {
  const std::vector<std::string> chain = split_certificates(chain_pem);
  std::string remainder = chain_pem;
  for (std::size_t index = 1; index < chain.size(); ++index) {
    if (const auto validity = parse_certificate_validity(chain[index]);
        validity && find_validity_error(*validity) && chain[index] != chain.front()) {
      absl::StrReplaceAll({{chain[index], ""}}, &remainder);
    }
  }
  return remainder != chain_pem && is_trusted_chain(split_certificates(remainder), trusted_pem) ? remainder
                                                                                                : chain_pem;
}

std::vector<std::string> split_certificates(const std::string& pem) {
  constexpr std::string_view kFirstLine = "-----BEGIN CERTIFICATE-----";
  constexpr std::string_view kLastLine = "-----END CERTIFICATE-----";
  std::vector<std::string> certificates;
  for (std::size_t start = pem.find(kFirstLine), end = 0;
       (end = pem.find(kLastLine, start)) != std::string::npos; start = pem.find(kFirstLine, end)) {
    certificates.push_back(pem.substr(start, end + kLastLine.size() - start));
  }
  return certificates;
}

}  // namespace pomona

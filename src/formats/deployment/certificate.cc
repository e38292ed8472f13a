#include "formats/deployment/certificate.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

namespace pomona {
namespace {

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

bool is_ip_address(const std::string& address) {
  return Owner<ASN1_OCTET_STRING>(a2i_IPADDRESS(address.c_str()), ASN1_OCTET_STRING_free) != nullptr;
}

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const Owner<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()),
                                        X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool fill_certificate(X509* certificate, EVP_PKEY* key, const Host& host) {
  constexpr int kValidityDays = 3650;
  constexpr int kLspIdBits = 127;
  const Owner<BIGNUM> lsp_id(BN_new(), BN_free);
  X509_NAME* name = X509_get_subject_name(certificate);
  // The validity starts a day early, for hosts whose clocks are behind.
  return lsp_id && BN_rand(lsp_id.get(), kLspIdBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(lsp_id.get(), X509_get_serialNumber(certificate)) != nullptr &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(host.name.c_str()), -1, -1,
                                    0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_subject_alt_name,
                       (is_ip_address(host.address) ? "IP:" : "DNS:") + host.address) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string get_text(const Owner<BIO>& buffer) {
  char* bytes = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &bytes);
  return {bytes, static_cast<std::size_t>(size)};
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

bool is_valid_certificate(const std::string& certificate_pem, const Host& host) {
  const Owner<BIO> text(BIO_new_mem_buf(certificate_pem.c_str(), -1), BIO_free_all);
  const Owner<X509> certificate(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  return certificate && X509_cmp_current_time(X509_get0_notAfter(certificate.get())) > 0 &&
         (is_ip_address(host.address)
              ? X509_check_ip_asc(certificate.get(), host.address.c_str(), 0)
              : X509_check_host(certificate.get(), host.address.c_str(), 0, 0, nullptr)) == 1;
}

}  // namespace pomona

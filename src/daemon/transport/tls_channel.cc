#include "daemon/transport/tls_channel.h"

#include <openssl/err.h>

#include <algorithm>

#include <bit>
#include <boost/endian/conversion.hpp>

#include "core/model/invariant.h"

namespace pomona {
namespace {

// AES-GCM allows 2^24.5 records for one key (RFC 8446, section 5.5).
constexpr std::uint32_t kRecordsPerKey = 1U << 22U;
constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
constexpr std::size_t kMaxPeerProofCount = 64;

}  // namespace

TlsChannel::TlsChannel(const TlsContext& context)
    : ssl_(SSL_new(context.get_handle()), SSL_free), group_(context.get_group()) {
  BIO* bio = BIO_new(get_bio_method());
  POMONA_CHECK(ssl_ != nullptr && bio != nullptr, "{}", take_tls_error());
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
}

TlsChannel::TlsChannel(const TlsContext& context, const Preamble& preamble, NetworkKey key,
                       std::string_view previous_group)
    : TlsChannel(context) {
  if (!previous_group.empty()) {
    // If `group_` names that group already, this call fails and changes nothing.
    SSL_set1_groups_list(ssl_.get(), fmt::format("{}:{}", group_, previous_group).data());
  }
  identity_ = format_preamble(preamble);
  key_ = std::move(key);
  SSL_set_psk_use_session_callback(ssl_.get(), offer_key);
  // A server that lacks the key can fall back to a certificate. The trust store is empty, so all are refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_.get());
  // Without a ClientHello the handshake times out, which reports the failure.
  std::ignore = continue_handshake();
}

TlsChannel::TlsChannel(const TlsContext& context, KeySelector select_key) : TlsChannel(context) {
  select_key_ = std::move(select_key);
  SSL_set_psk_find_session_callback(ssl_.get(), find_key);
  SSL_set_accept_state(ssl_.get());
}

tl::expected<void, std::string> TlsChannel::decrypt(std::string_view ciphertext, std::string& plaintext) {
  input_ = ciphertext;
  if (!is_established_) {
    if (auto result = continue_handshake(); !result || !is_established_) {
      return result;
    }
  }
  // OpenSSL takes one record at a time and the buffer holds a whole one, so nothing stays pending.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (!input_.empty()) {
    std::size_t size = 0;
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) != 1) {
      return check_failure();
    }
    plaintext.append(record.data(), size);
  }
  return {};
}

tl::expected<void, std::string> TlsChannel::encrypt(std::string_view plaintext) {
  records_since_key_update_ += 1 + plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  if (records_since_key_update_ >= kRecordsPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_since_key_update_ = 0;
  }
  std::size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    return tl::unexpected("TLS: " + take_tls_error());
  }
  return {};
}

std::string TlsChannel::get_negotiated_group() const {
  const char* name = SSL_group_to_name(ssl_.get(), static_cast<int>(SSL_get_negotiated_group(ssl_.get())));
  return name == nullptr ? "" : name;
}

std::vector<KeyProof> TlsChannel::prove_keys(const std::vector<NetworkKey>& keys) {
  std::vector<KeyProof> proofs;
  std::vector<std::string> key_ids;
  for (const NetworkKey& key : keys) {
    if (key.id != key_.id) {
      key_ids.push_back(key.id);
      if (std::ranges::count(proved_key_ids_, key.id) == 0) {
        proofs.push_back(compute_proof(key, SSL_is_server(ssl_.get()) == 1));
      }
    }
  }
  proved_key_ids_ = std::move(key_ids);
  return proofs;
}

void TlsChannel::add_peer_proof(const KeyProof& proof) {
  if (peer_proofs_.size() == kMaxPeerProofCount) {
    peer_proofs_.erase(peer_proofs_.begin());
  }
  peer_proofs_.push_back(proof);
}

bool TlsChannel::is_peer_revoked(const std::vector<NetworkKey>& keys) const {
  return !key_.id.empty() && std::ranges::none_of(keys, [&](const NetworkKey& key) {
    return key.id == key_.id ||
           (!peer_proofs_.empty() &&
            std::ranges::count(peer_proofs_, compute_proof(key, SSL_is_server(ssl_.get()) != 1)) > 0);
  });
}

// The exporter of RFC 8446, section 7.5, binds the proof to this connection, and the label to one end of it.
KeyProof TlsChannel::compute_proof(const NetworkKey& key, bool is_acceptor) const {
  const std::string_view label = is_acceptor ? "EXPERIMENTAL pomona acceptor" : "EXPERIMENTAL pomona dialer";
  KeyProof proof{};
  POMONA_CHECK(SSL_export_keying_material(ssl_.get(), proof.data(), proof.size(), label.data(), label.size(),
                                          key.secret.data(), key.secret.size(), 1) == 1,
               "{}", take_tls_error());
  return proof;
}

DatagramSecrets TlsChannel::export_datagram_secrets(bool is_acceptor, std::uint64_t epoch) const {
  const std::string_view label =
      is_acceptor ? "EXPERIMENTAL pomona datagrams acceptor" : "EXPERIMENTAL pomona datagrams dialer";
  std::array<unsigned char, sizeof(epoch)> context{};
  boost::endian::store_big_u64(context.data(), epoch);
  std::array<unsigned char, sizeof(DatagramSecrets)> bytes{};
  POMONA_CHECK(SSL_export_keying_material(ssl_.get(), bytes.data(), bytes.size(), label.data(), label.size(),
                                          context.data(), context.size(), 1) == 1,
               "{}", take_tls_error());
  return std::bit_cast<DatagramSecrets>(bytes);
}

tl::expected<void, std::string> TlsChannel::continue_handshake() {
  ERR_clear_error();
  if (SSL_do_handshake(ssl_.get()) != 1) {
    return check_failure();
  }
  // OpenSSL reports the use of a pre-shared key as a resumed session.
  if (SSL_session_reused(ssl_.get()) != 1) {
    return tl::unexpected<std::string>("the peer did not prove a network key");
  }
  is_established_ = true;
  return {};
}

tl::expected<void, std::string> TlsChannel::check_failure() {
  // SSL_get_error would also consult the thread's error queue, which the API's TLS streams share.
  if (BIO_should_retry(SSL_get_rbio(ssl_.get())) != 0) {
    return {};
  }
  const std::string error = take_tls_error();
  return tl::unexpected(refusal_.empty() ? "TLS: " + error : refusal_);
}

SSL_SESSION* TlsChannel::create_session(const NetworkKey& key) const {
  SSL_SESSION* session = SSL_SESSION_new();
  POMONA_CHECK(
      session != nullptr && SSL_SESSION_set1_master_key(session, key.secret.data(), key.secret.size()) == 1 &&
          SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl_.get(), kAes128GcmSha256.data())) == 1 &&
          SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1,
      "{}", take_tls_error());
  return session;
}

const BIO_METHOD* TlsChannel::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsChannel");
    BIO_meth_set_read_ex(result, read_input);
    BIO_meth_set_write_ex(result, write_output);
    BIO_meth_set_ctrl(result,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

int TlsChannel::read_input(BIO* bio, char* buffer, std::size_t size, std::size_t* read_size) {
  std::string_view& input = static_cast<TlsChannel*>(BIO_get_data(bio))->input_;
  *read_size = input.copy(buffer, size);
  input.remove_prefix(*read_size);
  if (*read_size == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  BIO_clear_retry_flags(bio);
  return 1;
}

int TlsChannel::write_output(BIO* bio, const char* bytes, std::size_t size, std::size_t* written_size) {
  static_cast<TlsChannel*>(BIO_get_data(bio))->output_.append(bytes, size);
  *written_size = size;
  return 1;
}

int TlsChannel::offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                          std::size_t* identity_size, SSL_SESSION** session) {
  const TlsChannel& channel = *static_cast<TlsChannel*>(SSL_get_app_data(ssl));
  *identity = reinterpret_cast<const unsigned char*>(channel.identity_.data());
  *identity_size = channel.identity_.size();
  *session = channel.create_session(channel.key_);
  return 1;
}

int TlsChannel::find_key(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                         SSL_SESSION** session) {
  TlsChannel& channel = *static_cast<TlsChannel*>(SSL_get_app_data(ssl));
  const auto preamble = parse_preamble({reinterpret_cast<const char*>(identity), identity_size});
  const auto key =
      preamble ? channel.select_key_(*preamble) : tl::unexpected<std::string>("the preamble is malformed");
  if (!key) {
    channel.refusal_ = key.error();
    return 0;
  }
  channel.key_ = *key;
  *session = channel.create_session(*key);
  return 1;
}

std::optional<std::string> find_handshake_error(const TlsContext& context) {
  NetworkKey key{.id = "0000000000000000"};
  TlsChannel dialer(context, {.key_id = key.id, .dialer = "a", .acceptor = "b"}, key);
  TlsChannel acceptor(context, [&](const Preamble& /*preamble*/) { return key; });
  std::string plaintext;
  // The flights are ClientHello, ServerHello with Finished, and Finished.
  for (const auto& [sender, receiver] :
       {std::pair(&dialer, &acceptor), std::pair(&acceptor, &dialer), std::pair(&dialer, &acceptor)}) {
    std::ignore = receiver->decrypt(sender->take_ciphertext(), plaintext);
  }
  if (acceptor.is_established()) {
    return std::nullopt;
  }
  return fmt::format(
      "no link can come up: this host's OpenSSL configuration (openssl.cnf, security level {}) forbids TLS "
      "1.3 "
      "with TLS_AES_128_GCM_SHA256 and tls_group, which need a security level of at most 3; correct it, or "
      "set "
      "OPENSSL_CONF to another file for pomonad",
      SSL_CTX_get_security_level(context.get_handle()));
}

}  // namespace pomona

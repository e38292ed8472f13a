// One end of a TLS connection with a pre-shared key. It converts between plaintext and ciphertext in memory,
// so emulation can delay the ciphertext, and OpenSSL makes no system call.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <optional>
#include <utility>

#include "daemon/transport/datagram_cipher.h"
#include "daemon/transport/framing.h"
#include "daemon/transport/preamble.h"
#include "daemon/transport/tls_context.h"

namespace pomona {

class TlsChannel {
 public:
  // Returns the key that the dialer must prove, or why the dialer is refused. The preamble is not
  // authenticated before is_established().
  using KeySelector = std::function<tl::expected<NetworkKey, std::string>(const Preamble&)>;

  // The dialing end. Its first ciphertext is ready at once. It also offers `previous_group`, unless that is
  // empty.
  TlsChannel(const TlsContext& context, const Preamble& preamble, NetworkKey key,
             std::string_view previous_group = {});
  // The accepting end.
  TlsChannel(const TlsContext& context, KeySelector select_key);
  TlsChannel(const TlsChannel&) = delete;
  TlsChannel& operator=(const TlsChannel&) = delete;

  // Consumes all of `ciphertext`, and appends what it decrypts to `plaintext`. An error ends the channel.
  tl::expected<void, std::string> decrypt(std::string_view ciphertext, std::string& plaintext);
  // Requires is_established().
  tl::expected<void, std::string> encrypt(std::string_view plaintext);

  // The bytes to send, which either call above may produce.
  [[nodiscard]] std::string& get_ciphertext() { return output_; }
  [[nodiscard]] std::string take_ciphertext() { return std::exchange(output_, {}); }

  // Both ends have proved the key.
  [[nodiscard]] bool is_established() const { return is_established_; }
  // The tls_group with which this end has opened the channel.
  [[nodiscard]] const std::string& get_group() const { return group_; }
  // OpenSSL's name of the group on which the ends have agreed. Requires is_established().
  [[nodiscard]] std::string get_negotiated_group() const;

  // Returns a proof for each of `keys` that this end has not proved yet. Requires is_established().
  [[nodiscard]] std::vector<KeyProof> prove_keys(const std::vector<NetworkKey>& keys);
  // A proof is verified only when it is needed, because this end may get the key later than its peer.
  void add_peer_proof(const KeyProof& proof);
  // Returns whether the peer has used a key, and has proved none of `keys`.
  [[nodiscard]] bool is_peer_revoked(const std::vector<NetworkKey>& keys) const;
  // Returns the secrets of the datagrams that one end sends. Requires is_established().
  [[nodiscard]] DatagramSecrets export_datagram_secrets(bool is_acceptor, std::uint64_t epoch) const;

 private:
  explicit TlsChannel(const TlsContext& context);

  [[nodiscard]] KeyProof compute_proof(const NetworkKey& key, bool is_acceptor) const;

  tl::expected<void, std::string> continue_handshake();
  // Interprets a failed OpenSSL call, which is no error if it only needs more input.
  tl::expected<void, std::string> check_failure();
  [[nodiscard]] SSL_SESSION* create_session(const NetworkKey& key) const;

  // OpenSSL callbacks.
  static const BIO_METHOD* get_bio_method();
  static int read_input(BIO* bio, char* buffer, std::size_t size, std::size_t* read_size);
  static int write_output(BIO* bio, const char* bytes, std::size_t size, std::size_t* written_size);
  static int offer_key(SSL* ssl, const EVP_MD* digest, const unsigned char** identity,
                       std::size_t* identity_size, SSL_SESSION** session);
  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                      SSL_SESSION** session);

  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::string group_;
  std::string_view input_;
  std::string output_;
  bool is_established_ = false;
  std::size_t records_since_key_update_ = 0;

  std::string identity_;
  NetworkKey key_;
  KeySelector select_key_;
  std::string refusal_;
  std::vector<std::string> proved_key_ids_;
  std::vector<KeyProof> peer_proofs_;  // The latest ones.
};

// Runs a handshake in memory, and returns why it fails. The host's OpenSSL configuration can forbid what
// links need, and OpenSSL reports that only during a handshake.
std::optional<std::string> find_handshake_error(const TlsContext& context);

}  // namespace pomona

// Protects the keepalive datagrams of one direction of one connection. docs/protocol/keepalives.md has the
// format, and the reasons for the keys, the nonces and the replay window.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace pomona {

// Fits the least MTU of IPv6, with room for a tunnel's headers.
inline constexpr std::size_t kMaxDatagramBytes = 1200;

// What the TLS exporter derives for one direction and epoch.
struct DatagramSecrets {
  std::array<unsigned char, 16> key{};
  std::array<unsigned char, 12> iv{};
  std::array<unsigned char, 8> connection_id{};  // Only that of epoch 0 is used.
};

using DatagramSecretSource = std::function<DatagramSecrets(std::uint64_t epoch)>;

// The sequence numbers of the liveness thread's datagrams follow this one. So their epochs, and with them
// their keys, are not those of the event loop.
inline constexpr std::uint64_t kFirstLivenessSequence = std::uint64_t{1} << 63U;
inline constexpr std::size_t kDatagramSequenceOffset = 8;

// Derives the secrets of each epoch from `root`, so the result needs no access to the TLS connection.
DatagramSecretSource make_derived_secret_source(const DatagramSecrets& root);

// Accepts each sequence number at most once (RFC 4303, section 3.4.3).
class ReplayWindow {
 public:
  explicit ReplayWindow(std::uint64_t last_sequence = 0) : highest_sequence_(last_sequence) {}

  [[nodiscard]] bool is_fresh(std::uint64_t sequence) const;
  // Requires is_fresh(sequence).
  void record_sequence(std::uint64_t sequence);
  [[nodiscard]] std::uint64_t get_highest_sequence() const { return highest_sequence_; }
  // Whether a number between `sequence`, which is recorded, and the highest one is missing.
  [[nodiscard]] bool has_gap_after(std::uint64_t sequence) const;

 private:
  std::uint64_t highest_sequence_;
  std::uint64_t seen_mask_ = 1;  // Bit n stands for `highest_sequence_` - n. No datagram has the number 0.
};

// AES-128-GCM with the key of one epoch. It uses Nettle and keeps no expanded key, because OpenSSL's calls
// and a context's cache misses cost more than a keepalive's encryption. See journal/cost-of-fixes.md.
class EpochCipher {
 public:
  static constexpr std::size_t kHeaderBytes = 16;
  static constexpr std::size_t kTagBytes = 16;

  explicit EpochCipher(const DatagramSecrets& secrets) : secrets_(secrets) {}

  // These transform `datagram` in place, between its header and its tag.
  void encrypt_datagram(std::uint64_t sequence, std::span<unsigned char> datagram) const;
  // Returns whether the tag is valid.
  [[nodiscard]] bool decrypt_datagram(std::uint64_t sequence, std::span<unsigned char> datagram) const;

 private:
  DatagramSecrets secrets_;
};

struct DatagramContent {
  std::uint64_t due_time_us = 0;  // See Connection::admit_datagram.
  std::string_view payload;
  bool is_followed_by_gap = false;  // Only open_datagram sets it. See ReplayWindow::has_gap_after.
};

inline constexpr std::size_t kDatagramEnvelopeBytes =
    EpochCipher::kHeaderBytes + sizeof(std::uint64_t) + EpochCipher::kTagBytes;
// One key protects this many datagrams.
inline constexpr std::uint64_t kDatagramsPerEpoch = std::uint64_t{1} << 23U;

class DatagramSealer {
 public:
  explicit DatagramSealer(DatagramSecretSource source, std::uint64_t last_sequence = 0);

  // Appends one datagram to `output`.
  void seal_datagram(const DatagramContent& content, std::string& output);

 private:
  std::uint64_t connection_id_;
  std::uint64_t last_sequence_;
  EpochCipher cipher_;
  DatagramSecretSource source_;
};

class DatagramOpener {
 public:
  explicit DatagramOpener(DatagramSecretSource source, std::uint64_t last_sequence = 0);

  // Returns nullopt for a datagram that is too short to be one.
  static std::optional<std::uint64_t> read_connection_id(std::span<const unsigned char> datagram);
  [[nodiscard]] std::uint64_t get_connection_id() const { return connection_id_; }
  [[nodiscard]] std::uint64_t get_highest_sequence() const { return window_.get_highest_sequence(); }

  // Decrypts `datagram` in place. Returns nullopt, and changes no state, unless it is authentic and fresh.
  std::optional<DatagramContent> open_datagram(std::span<unsigned char> datagram);

 private:
  std::uint64_t connection_id_;
  ReplayWindow window_;
  EpochCipher cipher_;                      // Of the epoch of the highest sequence number.
  std::optional<EpochCipher> next_cipher_;  // Kept, so that forged datagrams cost one key derivation in all.
  DatagramSecretSource source_;
};

}  // namespace pomona

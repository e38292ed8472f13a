#include "daemon/transport/datagram_cipher.h"

#include <nettle/gcm.h>
#include <nettle/memops.h>
#include <openssl/hmac.h>

#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <utility>

#include "core/model/invariant.h"
#include "daemon/transport/tls_context.h"

namespace pomona {
namespace {

using boost::endian::load_big_u64;
using boost::endian::store_big_u64;

constexpr std::uint64_t kReplayWindowSize = 64;
constexpr std::size_t kPayloadOffset = EpochCipher::kHeaderBytes + sizeof(std::uint64_t);

// Authenticates the header of `datagram`, and returns the bytes between that and the tag.
std::span<unsigned char> begin_datagram(gcm_aes128_ctx& context, const DatagramSecrets& secrets,
                                        std::uint64_t sequence, std::span<unsigned char> datagram) {
  auto nonce = secrets.iv;
  unsigned char* counter = &nonce[nonce.size() - sizeof(sequence)];
  store_big_u64(counter, load_big_u64(counter) ^ sequence);
  gcm_aes128_set_key(&context, secrets.key.data());
  gcm_aes128_set_iv(&context, nonce.size(), nonce.data());
  gcm_aes128_update(&context, EpochCipher::kHeaderBytes, datagram.data());
  return datagram.first(datagram.size() - EpochCipher::kTagBytes).subspan(EpochCipher::kHeaderBytes);
}

}  // namespace

DatagramSecretSource make_derived_secret_source(const DatagramSecrets& root) {
  return [root](std::uint64_t epoch) {
    std::array<unsigned char, sizeof(epoch)> message{};
    store_big_u64(message.data(), epoch);
    std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
    POMONA_CHECK(HMAC(EVP_sha384(), &root, sizeof(root), message.data(), message.size(), digest.data(),
                      nullptr) != nullptr,
                 "cannot derive the datagram keys of epoch {}: {}", epoch, take_tls_error());
    std::array<unsigned char, sizeof(DatagramSecrets)> bytes{};
    std::memcpy(bytes.data(), digest.data(), bytes.size());
    return std::bit_cast<DatagramSecrets>(bytes);
  };
}

bool ReplayWindow::is_fresh(std::uint64_t sequence) const {
  const std::uint64_t distance = highest_sequence_ - sequence;
  return sequence > highest_sequence_ || (distance < kReplayWindowSize && (seen_mask_ >> distance & 1U) == 0);
}

bool ReplayWindow::has_gap_after(std::uint64_t sequence) const {
  return std::cmp_less(std::countr_one(seen_mask_), highest_sequence_ - sequence);
}

void ReplayWindow::record_sequence(std::uint64_t sequence) {
  if (sequence > highest_sequence_) {
    const std::uint64_t shift = sequence - highest_sequence_;
    seen_mask_ = shift < kReplayWindowSize ? seen_mask_ << shift : 0;
    highest_sequence_ = sequence;
  }
  seen_mask_ |= std::uint64_t{1} << (highest_sequence_ - sequence);
}

void EpochCipher::encrypt_datagram(std::uint64_t sequence, std::span<unsigned char> datagram) const {
  gcm_aes128_ctx context;
  const std::span text = begin_datagram(context, secrets_, sequence, datagram);
  gcm_aes128_encrypt(&context, text.size(), text.data(), text.data());
  gcm_aes128_digest(&context, kTagBytes, datagram.last<kTagBytes>().data());
}

bool EpochCipher::decrypt_datagram(std::uint64_t sequence, std::span<unsigned char> datagram) const {
  gcm_aes128_ctx context;
  const std::span text = begin_datagram(context, secrets_, sequence, datagram);
  gcm_aes128_decrypt(&context, text.size(), text.data(), text.data());
  std::array<unsigned char, kTagBytes> tag{};
  gcm_aes128_digest(&context, tag.size(), tag.data());
  return memeql_sec(tag.data(), datagram.last<kTagBytes>().data(), tag.size()) != 0;
}

DatagramSealer::DatagramSealer(DatagramSecretSource source, std::uint64_t last_sequence)
    : connection_id_(load_big_u64(source(0).connection_id.data())),
      last_sequence_(last_sequence),
      cipher_(source(last_sequence / kDatagramsPerEpoch)),
      source_(std::move(source)) {}

void DatagramSealer::seal_datagram(const DatagramContent& content, std::string& output) {
  const std::uint64_t sequence = ++last_sequence_;
  if (sequence % kDatagramsPerEpoch == 0) {
    cipher_ = EpochCipher(source_(sequence / kDatagramsPerEpoch));
  }
  const std::size_t size = kDatagramEnvelopeBytes + content.payload.size();
  POMONA_CHECK(size <= kMaxDatagramBytes, "a datagram has {} bytes; the limit is {}", size,
               kMaxDatagramBytes);
  output.resize(output.size() + size);
  auto* datagram = reinterpret_cast<unsigned char*>(&output[output.size() - size]);
  store_big_u64(datagram, connection_id_);
  store_big_u64(datagram + kDatagramSequenceOffset, sequence);
  store_big_u64(datagram + EpochCipher::kHeaderBytes, content.due_time_us);
  std::ranges::copy(content.payload, datagram + kPayloadOffset);
  cipher_.encrypt_datagram(sequence, {datagram, size});
}

DatagramOpener::DatagramOpener(DatagramSecretSource source, std::uint64_t last_sequence)
    : connection_id_(load_big_u64(source(0).connection_id.data())),
      window_(last_sequence),
      cipher_(source(last_sequence / kDatagramsPerEpoch)),
      source_(std::move(source)) {}

std::optional<std::uint64_t> DatagramOpener::read_connection_id(std::span<const unsigned char> datagram) {
  return datagram.size() < kDatagramEnvelopeBytes ? std::nullopt
                                                  : std::optional(load_big_u64(datagram.data()));
}

std::optional<DatagramContent> DatagramOpener::open_datagram(std::span<unsigned char> datagram) {
  if (read_connection_id(datagram) != connection_id_) {
    return std::nullopt;
  }
  const std::uint64_t sequence = load_big_u64(&datagram[kDatagramSequenceOffset]);
  const std::uint64_t epoch = sequence / kDatagramsPerEpoch;
  const std::uint64_t current_epoch = window_.get_highest_sequence() / kDatagramsPerEpoch;
  if (!window_.is_fresh(sequence) || epoch < current_epoch || epoch > current_epoch + 1) {
    return std::nullopt;
  }
  const bool is_next_epoch = epoch > current_epoch;
  if (is_next_epoch && !next_cipher_) {
    next_cipher_.emplace(source_(epoch));
  }
  if (!(is_next_epoch ? *next_cipher_ : cipher_).decrypt_datagram(sequence, datagram)) {
    return std::nullopt;
  }
  if (is_next_epoch) {
    cipher_ = *std::exchange(next_cipher_, std::nullopt);
  }
  window_.record_sequence(sequence);
  return DatagramContent{
      load_big_u64(&datagram[EpochCipher::kHeaderBytes]),
      {reinterpret_cast<const char*>(&datagram[kPayloadOffset]), datagram.size() - kDatagramEnvelopeBytes},
      window_.has_gap_after(sequence)};
}

}  // namespace pomona

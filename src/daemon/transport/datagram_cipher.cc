#include "daemon/transport/datagram_cipher.h"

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

void ReplayWindow::record_sequence(std::uint64_t sequence) {
  if (sequence > highest_sequence_) {
    const std::uint64_t shift = sequence - highest_sequence_;
    seen_mask_ = shift < kReplayWindowSize ? seen_mask_ << shift : 0;
    highest_sequence_ = sequence;
  }
  seen_mask_ |= std::uint64_t{1} << (highest_sequence_ - sequence);
}

EpochCipher::EpochCipher(const DatagramSecrets& secrets, bool is_sealing)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), iv_(secrets.iv), is_sealing_(is_sealing) {
  POMONA_CHECK(context_ != nullptr && EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                                        secrets.key.data(), nullptr, is_sealing ? 1 : 0) == 1,
               "cannot set up AES-128-GCM: {}", take_tls_error());
}

bool EpochCipher::transform_datagram(std::uint64_t sequence, std::span<unsigned char> datagram) {
  auto nonce = iv_;
  unsigned char* counter = &nonce[nonce.size() - sizeof(sequence)];
  store_big_u64(counter, load_big_u64(counter) ^ sequence);
  const std::span text = datagram.subspan(kHeaderBytes, datagram.size() - kHeaderBytes - kTagBytes);
  unsigned char* tag = datagram.last<kTagBytes>().data();
  EVP_CIPHER_CTX* context = context_.get();
  int size = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, datagram.data(), kHeaderBytes) == 1 &&
         EVP_CipherUpdate(context, text.data(), &size, text.data(), static_cast<int>(text.size())) == 1 &&
         (is_sealing_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &size) == 1 &&
         (!is_sealing_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

DatagramSealer::DatagramSealer(DatagramSecretSource source, std::uint64_t last_sequence)
    : connection_id_(load_big_u64(source(0).connection_id.data())),
      last_sequence_(last_sequence),
      cipher_(source(last_sequence / kDatagramsPerEpoch), /*is_sealing=*/true),
      source_(std::move(source)) {}

void DatagramSealer::seal_datagram(const DatagramContent& content, std::string& output) {
  const std::uint64_t sequence = ++last_sequence_;
  if (sequence % kDatagramsPerEpoch == 0) {
    cipher_ = EpochCipher(source_(sequence / kDatagramsPerEpoch), /*is_sealing=*/true);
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
  POMONA_CHECK(cipher_.transform_datagram(sequence, {datagram, size}), "cannot encrypt a datagram: {}",
               take_tls_error());
}

DatagramOpener::DatagramOpener(DatagramSecretSource source, std::uint64_t last_sequence)
    : connection_id_(load_big_u64(source(0).connection_id.data())),
      window_(last_sequence),
      cipher_(source(last_sequence / kDatagramsPerEpoch), /*is_sealing=*/false),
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
    next_cipher_.emplace(source_(epoch), /*is_sealing=*/false);
  }
  if (!(is_next_epoch ? *next_cipher_ : cipher_).transform_datagram(sequence, datagram)) {
    take_tls_error();  // The API's TLS streams share the thread's error queue.
    return std::nullopt;
  }
  if (is_next_epoch) {
    cipher_ = *std::exchange(next_cipher_, std::nullopt);
  }
  window_.record_sequence(sequence);
  return DatagramContent{
      load_big_u64(&datagram[EpochCipher::kHeaderBytes]),
      {reinterpret_cast<const char*>(&datagram[kPayloadOffset]), datagram.size() - kDatagramEnvelopeBytes}};
}

}  // namespace pomona

#include "daemon/transport/datagram_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>

namespace pomona {
namespace {

DatagramSecrets make_secrets(std::uint64_t epoch) {
  return {.key = {1, static_cast<unsigned char>(epoch)}, .iv = {2}, .connection_id = {3}};
}

class DatagramCipherTest : public testing::Test {
 protected:
  std::string seal_payload(std::string_view payload) {
    std::string datagram;
    sealer.seal_datagram({.due_time_us = 7, .payload = payload}, datagram);
    return datagram;
  }

  std::optional<std::string> open_payload(std::string datagram) {
    const auto content =
        opener.open_datagram({reinterpret_cast<unsigned char*>(datagram.data()), datagram.size()});
    EXPECT_TRUE(!content || content->due_time_us == 7);
    return content ? std::optional(std::string(content->payload)) : std::nullopt;
  }

  DatagramSealer sealer{make_secrets};
  DatagramOpener opener{make_secrets};
};

TEST_F(DatagramCipherTest, EqualPayloadsHaveDifferentCiphertextsAndNoPadding) {
  const std::string first = seal_payload("keepalive");
  const std::string second = seal_payload("keepalive");

  EXPECT_EQ(first.size(), kDatagramEnvelopeBytes + 9);
  EXPECT_NE(first.substr(24, 9), second.substr(24, 9));
  EXPECT_EQ(first.find("keepalive"), std::string::npos);
  EXPECT_EQ(open_payload(first), "keepalive");
}

// Routers of 0.3.0 use OpenSSL.
TEST_F(DatagramCipherTest, OpenSslOpensADatagramOfEachSize) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  for (std::size_t sequence = 1; sequence < 256; ++sequence) {
    const std::string payload(sequence - 1, 'x');
    const std::string datagram = seal_payload(payload);
    std::vector<unsigned char> bytes(datagram.begin(), datagram.end());
    DatagramSecrets secrets = make_secrets(0);
    secrets.iv.back() ^= static_cast<unsigned char>(sequence);
    int size = 0;
    ASSERT_EQ(
        EVP_DecryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, secrets.key.data(), secrets.iv.data()),
        1);
    EVP_DecryptUpdate(context.get(), nullptr, &size, bytes.data(), 16);
    EVP_DecryptUpdate(context.get(), &bytes[16], &size, &bytes[16], static_cast<int>(bytes.size()) - 32);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, 16, &bytes[bytes.size() - 16]);
    ASSERT_EQ(EVP_DecryptFinal_ex(context.get(), bytes.data(), &size), 1);
    ASSERT_EQ(std::string(bytes.begin() + 24, bytes.end() - 16), payload);
  }
}

TEST_F(DatagramCipherTest, RejectsEveryChangedBitAndTruncationWithoutMovingTheWindow) {
  const std::string datagram = seal_payload("keepalive");

  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    std::string changed = datagram;
    changed[bit / 8] = static_cast<char>(static_cast<unsigned char>(changed[bit / 8]) ^ (1U << (bit % 8)));
    ASSERT_EQ(open_payload(changed), std::nullopt) << "bit " << bit;
    ASSERT_EQ(open_payload(datagram.substr(0, bit / 8)), std::nullopt);
  }

  EXPECT_EQ(open_payload(datagram), "keepalive");
}

TEST_F(DatagramCipherTest, AcceptsEachOfTheLast64DatagramsOnce) {
  std::vector<std::string> datagrams(200);
  std::ranges::generate(datagrams, [this] { return seal_payload("x"); });

  for (const int index : {5, 3, 199, 136, 198}) {
    EXPECT_EQ(open_payload(datagrams[index]), "x") << index;
    EXPECT_EQ(open_payload(datagrams[index]), std::nullopt) << index;
  }
  EXPECT_EQ(open_payload(datagrams[135]), std::nullopt);
  EXPECT_EQ(open_payload(datagrams[5]), std::nullopt);
}

TEST_F(DatagramCipherTest, ChangesItsKeyWithEachEpoch) {
  sealer = DatagramSealer(make_secrets, kDatagramsPerEpoch - 3);
  const std::string early = seal_payload("early");
  const std::string late = seal_payload("late");
  const std::string next = seal_payload("next");

  EXPECT_EQ(open_payload(early), "early");
  EXPECT_EQ(open_payload(next), "next");
  EXPECT_EQ(open_payload(late), std::nullopt);
  opener = DatagramOpener([](std::uint64_t /*epoch*/) { return make_secrets(0); });
  EXPECT_EQ(open_payload(next), std::nullopt);
}

}  // namespace
}  // namespace pomona

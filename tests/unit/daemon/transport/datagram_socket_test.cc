#include "daemon/transport/datagram_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <set>

namespace pomona {
namespace {

using testing::ElementsAre;

class DatagramSocketTest : public testing::Test {
 protected:
  static FileDescriptor open_socket(const std::string& host) {
    return open_datagram_socket(parse_numeric_address({host, 0}).value()).value();
  }

  static DatagramTarget make_target(const FileDescriptor& from, const std::string& own_host,
                                    const FileDescriptor& to) {
    return {from.get(), DatagramAddress::narrow(parse_numeric_address({own_host, 0}).value()),
            DatagramAddress::narrow(find_own_address(to).value())};
  }

  // Waits for the first datagram, and returns the source and the size of each.
  static std::vector<std::pair<std::string, std::size_t>> read_socket(const FileDescriptor& socket) {
    pollfd request{socket.get(), POLLIN};
    poll(&request, 1, 10'000);
    std::vector<std::pair<std::string, std::size_t>> datagrams;
    TransportCounters counters;
    receive_datagrams(socket.get(), counters,
                      [&](auto datagram, const DatagramAddress& source, TimePoint /*time*/) {
                        datagrams.emplace_back(convert_to_endpoint(source.widen()).host, datagram.size());
                      });
    return datagrams;
  }

  const DatagramSecrets root{.key = {1}, .iv = {2}};
  FileDescriptor sender = open_socket("0.0.0.0");
  FileDescriptor receiver = open_socket("127.0.0.1");
};

TEST_F(DatagramSocketTest, DatagramLeavesFromTheAddressOfItsTarget) {
  send_datagram(make_target(sender, "127.0.0.2", receiver), "x");
  EXPECT_THAT(read_socket(receiver), ElementsAre(std::pair("127.0.0.2", 1)));
}

TEST_F(DatagramSocketTest, EachThreadGetsOnlyItsOwnDatagrams) {
  const FileDescriptor liveness_socket = open_liveness_socket(receiver);
  DatagramSealer loop_sealer(make_derived_secret_source(root));
  DatagramSealer thread_sealer(make_derived_secret_source(root), kFirstLivenessSequence);
  DatagramBatch batch;
  batch.seal_datagram(loop_sealer, make_target(sender, "127.0.0.1", receiver), {.payload = "loop"});
  batch.seal_datagram(thread_sealer, make_target(sender, "127.0.0.1", receiver), {.payload = "thread"});
  TransportCounters counters;
  batch.send_datagrams(counters);

  EXPECT_THAT(read_socket(liveness_socket), ElementsAre(std::pair("127.0.0.1", kDatagramEnvelopeBytes + 6)));
  EXPECT_THAT(read_socket(receiver), ElementsAre(std::pair("127.0.0.1", kDatagramEnvelopeBytes + 4)));
  EXPECT_FALSE(open_datagram_socket(find_own_address(receiver).value()).has_value());
}

// Equal payloads have equal ciphertexts exactly if a key and a nonce repeat.
TEST_F(DatagramSocketTest, LivenessDatagramsRepeatNoNonceOfTheLoopOrOfAnEarlierEpoch) {
  std::set<std::string> ciphertexts;
  const auto seal_payload = [&](DatagramSealer& sealer) {
    std::string datagram;
    sealer.seal_datagram({.payload = "the same payload"}, datagram);
    EXPECT_TRUE(ciphertexts.insert(datagram.substr(EpochCipher::kHeaderBytes, 24)).second);
    return datagram;
  };
  DatagramSealer loop_sealer([this](std::uint64_t /*epoch*/) { return root; });
  DatagramOpener opener(make_derived_secret_source(root), kFirstLivenessSequence);
  for (const std::uint64_t offset : {std::uint64_t{0}, kDatagramsPerEpoch - 50}) {
    DatagramSealer thread_sealer(make_derived_secret_source(root), kFirstLivenessSequence + offset);
    for (int index = 0; index < 100; ++index) {
      seal_payload(loop_sealer);
      std::string datagram = seal_payload(thread_sealer);
      ASSERT_TRUE(opener.open_datagram({reinterpret_cast<unsigned char*>(datagram.data()), datagram.size()}));
    }
  }
}

}  // namespace
}  // namespace pomona

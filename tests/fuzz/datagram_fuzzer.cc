// The envelope of keepalive datagrams. link_frame_fuzzer.cc covers their payload.
#include <algorithm>
#include <set>

#include "daemon/transport/datagram_cipher.h"
#include "fuzz_input.h"

namespace pomona {
namespace {

DatagramSecrets make_secrets(std::uint64_t epoch) {
  return {.key = {1, static_cast<unsigned char>(epoch)}};
}

}  // namespace

// Each step has four bytes. It selects a real datagram or the rest of the input, and may damage it.
void run_input(std::string_view input) {
  constexpr std::size_t kDatagramCount = 256;
  DatagramSealer sealer(make_secrets, kDatagramsPerEpoch - kDatagramCount / 2);
  DatagramOpener opener(make_secrets);
  std::vector<std::string> datagrams(kDatagramCount);
  for (std::size_t index = 0; index < kDatagramCount; ++index) {
    sealer.seal_datagram({index, std::string(index, 'x')}, datagrams[index]);
  }
  std::set<std::size_t> accepted_indexes;
  for (; input.size() >= 4; input.remove_prefix(4)) {
    const auto get_byte = [&](std::size_t offset) { return static_cast<unsigned char>(input[offset]); };
    std::string bytes = get_byte(0) % 4 == 0 ? std::string(input.substr(4)) : datagrams[get_byte(1)];
    if (get_byte(0) % 4 == 1) {
      bytes[get_byte(2) % bytes.size()] = input[3];
    } else if (get_byte(0) % 4 == 2) {
      bytes.resize(get_byte(2));
    }
    const auto index = static_cast<std::size_t>(std::ranges::find(datagrams, bytes) - datagrams.begin());
    std::vector<unsigned char> buffer(bytes.begin(), bytes.end());
    if (const auto content = opener.open_datagram(buffer)) {
      POMONA_CHECK(index < kDatagramCount && accepted_indexes.insert(index).second,
                   "a forged or replayed datagram was accepted");
      POMONA_CHECK(content->due_time_us == index && content->payload == std::string(index, 'x'),
                   "datagram {} has another content", index);
    } else {
      POMONA_CHECK(
          index == kDatagramCount || (!accepted_indexes.empty() && index <= *accepted_indexes.rbegin()),
          "the fresh datagram {} was rejected", index);
    }
  }
}

}  // namespace pomona

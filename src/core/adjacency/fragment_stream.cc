#include "core/adjacency/fragment_stream.h"

#include <fmt/core.h>

#include "core/adjacency/lease.h"
#include "core/model/evidence_limits.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

// An age counts back from the echo of its frame, which is later than that of `part`.
void merge_signaling(wire::Frame& part, wire::Frame& frame) {
  constexpr std::uint64_t kMicrosecondsPerMs = 1000;
  const std::uint64_t elapsed_ms =
      (get_age_echo_timestamp_us(frame.lease()) - part.lease().echo_timestamp_us()) / kMicrosecondsPerMs + 1;
  const auto add_elapsed_time = [elapsed_ms](auto& resv) {
    resv.set_age_ms(
        static_cast<std::uint32_t>(std::min<std::uint64_t>(resv.age_ms() + elapsed_ms, kUnconfirmedAgeMs)));
  };
  std::ranges::for_each(*part.mutable_signaling()->mutable_resvs(), add_elapsed_time);
  std::ranges::for_each(*part.mutable_signaling()->mutable_repair_resvs(), add_elapsed_time);
  frame.mutable_signaling()->MergeFrom(part.signaling());
}

}  // namespace

void FragmentStream::fill_fragment(wire::Fragment& fragment, std::size_t max_bytes) {
  fragment.set_data(outgoing_.substr(sent_byte_count_, max_bytes));
  sent_byte_count_ += fragment.data().size();
  if (sent_byte_count_ == outgoing_.size()) {
    fragment.set_is_last(true);
    std::string().swap(outgoing_);
    sent_byte_count_ = 0;
  }
}

tl::expected<void, std::string> FragmentStream::handle_fragment(const wire::Fragment& fragment,
                                                                wire::Frame& frame) {
  incoming_ += fragment.data();
  if (incoming_.size() > kMaxFrameBytes) {
    return tl::unexpected(
        fmt::format("fragments add up to {} bytes; the limit is {}", incoming_.size(), kMaxFrameBytes));
  }
  if (!fragment.is_last()) {
    return {};
  }
  wire::Frame part;
  if (!part.ParseFromString(incoming_)) {
    return tl::unexpected<std::string>("the reassembled fragments do not decode");
  }
  std::string().swap(incoming_);
  // Any other field would bypass the checks that `frame` has passed.
  if (part.has_flooding()) {
    frame.mutable_flooding()->MergeFrom(part.flooding());
  }
  if (part.has_signaling()) {
    merge_signaling(part, frame);
  }
  frame.mutable_datagrams()->MergeFrom(part.datagrams());
  return {};
}

}  // namespace pomona

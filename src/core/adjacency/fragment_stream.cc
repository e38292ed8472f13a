#include "core/adjacency/fragment_stream.h"

#include <fmt/core.h>

#include "core/model/settings.h"

namespace pomona {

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
  frame.mutable_plan_messages()->MergeFrom(part.plan_messages());
  return {};
}

}  // namespace pomona

// Carries a part of a frame that exceeds the send window, such as one large record, in pieces. Keepalives and
// other payload pass between them. One instance serves both directions of a connection.
#pragma once

#include <string>
#include <tl/expected.hpp>

#include "core/wire/frame.pb.h"

namespace pomona {

class FragmentStream {
 public:
  [[nodiscard]] bool has_unsent_bytes() const { return !outgoing_.empty(); }
  // `part` holds only the fields to send. The previous part has been sent.
  void start_part(const wire::Frame& part) { outgoing_ = part.SerializeAsString(); }
  void fill_fragment(wire::Fragment& fragment, std::size_t max_bytes);

  // Adds the part to `frame` if `fragment` completes it.
  tl::expected<void, std::string> handle_fragment(const wire::Fragment& fragment, wire::Frame& frame);

 private:
  std::string outgoing_;
  std::size_t sent_byte_count_ = 0;
  std::string incoming_;
};

}  // namespace pomona

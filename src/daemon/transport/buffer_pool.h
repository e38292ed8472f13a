// Spare buffers that connections borrow while they encrypt, send or decrypt. A buffer for each connection
// would cost memory on idle links, and a new one for each frame costs a large allocation.
#pragma once

#include <string>
#include <utility>
#include <vector>

namespace pomona {

class BufferPool {
 public:
  static constexpr std::size_t kMaxBufferCount = 8;
  static constexpr std::size_t kMinBufferBytes = std::size_t{2} << 10U;
  static constexpr std::size_t kMaxBufferBytes = std::size_t{16} << 10U;

  // Returns an empty buffer with a capacity of at least kMinBufferBytes.
  [[nodiscard]] std::string take_buffer() {
    std::string buffer;
    if (buffers_.empty()) {
      buffer.reserve(kMinBufferBytes);
    } else {
      buffer = std::move(buffers_.back());
      buffers_.pop_back();
    }
    return buffer;
  }

  void return_buffer(std::string buffer) {
    if (buffers_.size() < kMaxBufferCount && buffer.capacity() >= kMinBufferBytes &&
        buffer.capacity() <= kMaxBufferBytes) {
      buffer.clear();
      buffers_.push_back(std::move(buffer));
    }
  }

 private:
  std::vector<std::string> buffers_;
};

}  // namespace pomona

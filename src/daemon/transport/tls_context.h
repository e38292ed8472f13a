// The TLS 1.3 parameters and the network keys that all connections of a router share.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string>
#include <tl/expected.hpp>
#include <vector>

namespace pomona {

struct NetworkKey {
  std::string id;  // Public: it tells an acceptor which of its keys the dialer uses.
  std::array<unsigned char, 32> secret{};
};

class TlsContext {
 public:
  // `group` is an OpenSSL name of a key exchange group, and `secrets` has at least one value.
  static tl::expected<TlsContext, std::string> create(const std::string& group,
                                                      const std::vector<std::string>& secrets);

  [[nodiscard]] SSL_CTX* get_handle() const { return handle_.get(); }
  [[nodiscard]] const std::vector<NetworkKey>& get_keys() const { return keys_; }
  [[nodiscard]] const std::string& get_group() const { return group_; }

 private:
  std::shared_ptr<SSL_CTX> handle_;
  std::vector<NetworkKey> keys_;
  std::string group_;
};

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
std::string take_tls_error();

}  // namespace pomona

// A lab operation is a long sequence of file and process steps, and the first failure ends it. So this module
// throws, and its callers catch once.
#pragma once

#include <stdexcept>
#include <string>
#include <tl/expected.hpp>

namespace pomona {

class LabError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The user's input was invalid, and nothing has changed.
class LabInputError : public LabError {
 public:
  using LabError::LabError;
};

template <typename Error = LabError, typename Value>
Value get_or_throw(tl::expected<Value, std::string> result) {
  if (!result) {
    throw Error(result.error());
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

}  // namespace pomona

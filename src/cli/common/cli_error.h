// How a command ends.
#pragma once

#include <stdexcept>
#include <string>
#include <tl/expected.hpp>

#include "core/model/commands.h"

namespace pomona {

enum class ExitStatus : std::uint8_t {
  kDone = 0,
  kFailed = 1,  // Refused, violated or incomplete.
  kUsage = 2,   // Wrong usage or input.
};

// Ends the command. Application::run prints the message, as an error object under --json.
class CliError : public std::runtime_error {
 public:
  CliError(ExitStatus status, const std::string& message)
      : std::runtime_error(message),
        error_{.code = status == ExitStatus::kUsage ? ErrorCode::kInvalidRequest : ErrorCode::kRefused,
               .message = message} {}
  explicit CliError(CommandError error) : std::runtime_error(error.message), error_(std::move(error)) {}

  [[nodiscard]] const CommandError& get_error() const { return error_; }
  [[nodiscard]] ExitStatus get_status() const {
    return error_.code == ErrorCode::kInvalidRequest ? ExitStatus::kUsage : ExitStatus::kFailed;
  }

 private:
  CommandError error_;
};

// Returns the value of `result`, or ends the command with its message and `status`.
template <typename Value>
Value require_value(tl::expected<Value, std::string> result, ExitStatus status = ExitStatus::kUsage) {
  if (!result) {
    throw CliError(status, result.error());
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

// Returns the value of an API call, or ends the command with its error.
template <typename Value>
Value require_value(tl::expected<Value, CommandError> result) {
  if (!result) {
    throw CliError(std::move(result).error());
  }
  return std::move(*result);
}

}  // namespace pomona

// Invariant checks. They stay enabled in release builds: a router that stops costs time, and a router that
// continues with corrupt state breaks a promise.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace pomona {

[[noreturn]] void abort_on_broken_invariant(std::string_view file, int line, std::string_view condition,
                                            std::string_view details);

}  // namespace pomona

// Aborts unless `condition` holds. The other arguments are a format string and the values to print.
#define POMONA_CHECK(condition, ...)                                                                 \
  do {                                                                                               \
    if (condition) [[likely]] {                                                                      \
      break;                                                                                         \
    }                                                                                                \
    ::pomona::abort_on_broken_invariant(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)); \
  } while (false)

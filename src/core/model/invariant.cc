#include "core/model/invariant.h"

#include <cstdio>
#include <cstdlib>

namespace pomona {

void abort_on_broken_invariant(std::string_view file, int line, std::string_view condition,
                               std::string_view details) {
  fmt::print(stderr, "{}:{}: broken invariant {}: {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace pomona

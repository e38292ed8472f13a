#include "cli/common/decimal_mark_option.h"

namespace pomona {

void add_decimal_mark_option(CLI::App& command, std::optional<char>& decimal_mark) {
  command
      .add_option_function<std::string>(
          "--decimal-mark",
          [&decimal_mark](const std::string& mark) { decimal_mark = mark == "comma" ? ',' : '.'; },
          "The other mark then separates thousands")
      ->check(CLI::IsMember({"point", "comma"}));
}

}  // namespace pomona

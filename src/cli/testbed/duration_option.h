#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/model/units.h"

namespace pomona {

// Adds an option whose value, like its bounds, is a number of `Unit`.
template <typename Unit>
void add_duration_option(CLI::App& command, const std::string& name, Duration& duration, double minimum,
                         double maximum, const std::string& description) {
  using Count = std::chrono::duration<double, typename Unit::period>;
  command
      .add_option_function<double>(
          name, [&duration](double count) { duration = std::chrono::round<Duration>(Count(count)); },
          description)
      ->check(CLI::Range(minimum, maximum).description(""))
      ->default_str(fmt::to_string(Count(duration).count()));
}

}  // namespace pomona

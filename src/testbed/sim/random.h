// Seeded draws for the simulator and for the generators of fault exploration.
#pragma once

#include <cmath>
#include <iterator>
#include <random>

#include "core/model/units.h"

namespace pomona {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }

  // All bounds are inclusive.
  template <typename Integer>
  Integer draw_integer(Integer minimum, Integer maximum) {
    return std::uniform_int_distribution<Integer>(minimum, maximum)(engine_);
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }

  // Every order of magnitude between the bounds is equally likely. `minimum` must be positive.
  Duration draw_log_duration(Duration minimum, Duration maximum) {
    std::uniform_real_distribution<double> exponent(std::log(minimum.count()), std::log(maximum.count()));
    return Duration(std::llround(std::exp(exponent(engine_))));
  }

  bool draw_chance(double probability) { return std::bernoulli_distribution(probability)(engine_); }

  // `count` must be positive.
  std::size_t draw_index(std::size_t count) { return draw_integer<std::size_t>(0, count - 1); }

  // Returns a copy of one element of the non-empty `range`.
  template <typename Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(draw_index(std::size(range))));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace pomona

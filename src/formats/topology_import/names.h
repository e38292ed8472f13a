// Turns labels into names that are valid and distinct.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace pomona {

// Removes accents, replaces each other run of invalid characters with "-", and leaves room for a suffix. A
// valid name is returned as it is.
std::string make_valid_name(const std::string& label);

// Returns one name for each of `labels`. A valid label keeps its name at its first occurrence. Where names
// would collide, the later ones get the suffixes -2, -3 and so on.
std::vector<std::string> make_distinct_names(std::span<const std::string> labels);

}  // namespace pomona

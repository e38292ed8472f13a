// Compares the titles of columns, however they are spelled.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace pomona {

// Returns the letters, digits, percent signs and currency signs of `name`, in lower case. A final unit gets
// one spelling: "Capacity (Gbit/s)" becomes "capacitygbps".
std::string normalize_column_name(std::string_view name);

// Returns the edit distance between the normalized `title` and `name`, if it is at most one for every
// `characters_per_edit` of `name`. A title with the unit of a share or a price is never a misspelling.
std::optional<std::size_t> find_misspelling_distance(std::string_view title, std::string_view name,
                                                     std::size_t characters_per_edit);

}  // namespace pomona

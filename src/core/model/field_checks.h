// Checks of single input fields. Each returns a message that names the field and its value, or nullopt.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pomona {

using ErrorMessage = std::optional<std::string>;

ErrorMessage find_name_error(std::string_view field, std::string_view name);
ErrorMessage find_list_error(std::string_view field, const std::vector<std::string>& names,
                             std::size_t max_count);
ErrorMessage find_range_error(std::string_view field, std::int64_t value, std::int64_t minimum,
                              std::int64_t maximum);

}  // namespace pomona

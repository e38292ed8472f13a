// The files of the page, which the build embeds from the directory assets/.
#pragma once

#include <map>
#include <string_view>

namespace pomona {

// The content of each file, by its name.
const std::map<std::string_view, std::string_view>& get_dashboard_assets();

}  // namespace pomona

// Recognizes the files that users pass instead of a CSV table, so that an error can name the cause.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace pomona {

// Returns the cause and the remedy if `content` is not UTF-8 text, such as a workbook.
std::optional<std::string> find_binary_format_error(std::string_view content);

// The same for text with the syntax of another format. A table may start like one, so call this only once
// `text` has been refused.
std::optional<std::string> find_text_format_error(std::string_view text);

}  // namespace pomona

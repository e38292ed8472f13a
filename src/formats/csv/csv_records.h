// Splits text into records and fields with libcsv.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace pomona {

// Gets each record, empty ones included, with its row number. An error ends the parsing.
using CsvRecordHandler =
    std::function<tl::expected<void, std::string>(std::size_t row_number, std::vector<std::string>& fields)>;

// A stray quote is plain text, as in a title row, until `is_strict` holds, which is asked after each record.
// An error of the syntax or of `handle_record` is returned with its row number.
tl::expected<void, std::string> parse_csv_records(std::string_view text, char delimiter,
                                                  const CsvRecordHandler& handle_record,
                                                  const std::function<bool()>& is_strict);

}  // namespace pomona

#include "formats/csv/csv_records.h"

#include <csv.h>
#include <fmt/core.h>

#include <memory>

#include "formats/csv/csv_table.h"

namespace pomona {
namespace {

struct RecordState {
  csv_parser& parser;
  const CsvRecordHandler& handle_record;
  const std::function<bool()>& is_strict;
  std::vector<std::string> fields;
  std::size_t row_number = 1;
  int previous_terminator = 0;
  std::size_t row_bytes = 0;  // Of `fields`.
  tl::expected<void, std::string> result;
};

void check_row_size(RecordState& state, std::size_t open_field_bytes) {
  if (state.result && state.row_bytes + open_field_bytes > kMaxCsvRowBytes) {
    state.result = tl::unexpected(fmt::format(
        "the row exceeds the limit of {} MiB, or has a quote that is not closed", kMaxCsvRowBytes >> 20U));
  }
}

void handle_field_end(void* bytes, std::size_t size, void* context) {
  RecordState& state = *static_cast<RecordState*>(context);
  state.row_bytes += size;
  check_row_size(state, 0);
  if (state.fields.size() < kMaxCsvColumns) {
    state.fields.emplace_back(std::string_view(static_cast<const char*>(bytes), size));
  } else if (state.result) {
    state.result = tl::unexpected(fmt::format("the row exceeds the limit of {} columns", kMaxCsvColumns));
  }
}

void handle_record_end(int terminator, void* context) {
  RecordState& state = *static_cast<RecordState*>(context);
  // With CSV_REPALL_NL, libcsv reports the line feed of CRLF as an empty record.
  const bool is_end_of_crlf = terminator == '\n' && state.previous_terminator == '\r' && state.fields.empty();
  state.previous_terminator = terminator;
  if (state.result && !is_end_of_crlf) {
    state.result = state.handle_record(state.row_number, state.fields);
    state.row_number += state.result ? 1 : 0;
  }
  state.fields.clear();
  state.row_bytes = 0;
  // Without the strict options, an unclosed quote would silently absorb the rows after it.
  if (state.is_strict()) {
    csv_set_opts(&state.parser, CSV_REPALL_NL | CSV_STRICT | CSV_STRICT_FINI);
  }
}

}  // namespace

tl::expected<void, std::string> parse_csv_records(std::string_view text, char delimiter,
                                                  const CsvRecordHandler& handle_record,
                                                  const std::function<bool()>& is_strict) {
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser_owner(&parser, &csv_free);
  csv_set_delim(&parser, static_cast<unsigned char>(delimiter));
  constexpr std::size_t kChunkBytes = 1U << 16U;
  csv_set_blk_size(&parser, kChunkBytes);

  RecordState state{parser, handle_record, is_strict};
  bool is_well_formed = true;
  while (!text.empty() && is_well_formed && state.result) {
    const std::size_t size = std::min(text.size(), kChunkBytes);
    is_well_formed =
        csv_parse(&parser, text.data(), size, handle_field_end, handle_record_end, &state) == size;
    text.remove_prefix(size);
    check_row_size(state, parser.entry_pos);
  }
  is_well_formed = is_well_formed && csv_fini(&parser, handle_field_end, handle_record_end, &state) == 0;
  if (state.result && is_well_formed) {
    return {};
  }
  return tl::unexpected(fmt::format(
      "row {}: {}", state.row_number,
      state.result ? "a quote is misplaced or not closed; quote the whole cell, and double each quote in it"
                   : state.result.error()));
}

}  // namespace pomona

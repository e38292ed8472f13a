#include "formats/csv/foreign_formats.h"

#include <fmt/core.h>

#include <array>
#include <span>

namespace pomona {
namespace {

using namespace std::string_view_literals;

struct FormatSignature {
  std::string_view prefix;
  std::string_view format;
  std::string_view remedy;
};

constexpr std::string_view kSaveSheet = "open it, and save the sheet as CSV UTF-8";
constexpr std::string_view kExportTable = "export its table as CSV UTF-8";
constexpr std::string_view kSaveAsUtf8 = "save it as UTF-8, such as CSV UTF-8 for a table";
constexpr std::string_view kDecompress = "decompress it, since only gzip is read";

constexpr auto kBinarySignatures = std::to_array<FormatSignature>({
    {"PK\x03\x04", "a workbook (.xlsx, .ods, .numbers) or another ZIP archive",
     "save the sheet as CSV UTF-8, or extract the archive"},
    {"\xD0\xCF\x11\xE0", "an Excel workbook (.xls, or one with a password)", kSaveSheet},
    {"%PDF-", "a PDF document", "save the original sheet as CSV UTF-8"},
    {"SQLite format 3\0"sv, "an SQLite database", kExportTable},
    {"PAR1\x15", "a Parquet file", kExportTable},
    {"BZh91AY", "compressed with bzip2", kDecompress},
    {"\xFD"
     "7zXZ",
     "compressed with xz", kDecompress},
    {"\x28\xB5\x2F\xFD", "compressed with zstd", kDecompress},
    {"7z\xBC\xAF", "a 7z archive", kDecompress},
    {"\xFF\xFE\0\0"sv, "UTF-32", kSaveAsUtf8},
    {"\0\0\xFE\xFF"sv, "UTF-32", kSaveAsUtf8},
    {"\xFF\xFE", "UTF-16", kSaveAsUtf8},
    {"\xFE\xFF", "UTF-16", kSaveAsUtf8},
});

constexpr auto kTextSignatures = std::to_array<FormatSignature>({
    {"<", "XML or HTML", kSaveSheet},
    {"MIME-Version:", "a web archive", kSaveSheet},
    {"{\\rtf", "an RTF document", kExportTable},
    {"{", "JSON", kExportTable},
    {"[", "JSON", kExportTable},
    {"ID;P", "a SYLK sheet", kSaveSheet},
    {"TABLE\r\n0,1", "a DIF sheet", kSaveSheet},
    {"TABLE\n0,1", "a DIF sheet", kSaveSheet},
});

std::optional<std::string> find_signature_error(std::string_view content,
                                                std::span<const FormatSignature> signatures) {
  for (const FormatSignature& signature : signatures) {
    if (content.starts_with(signature.prefix)) {
      return fmt::format("the file is {}; {}", signature.format, signature.remedy);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_binary_format_error(std::string_view content) {
  if (auto error = find_signature_error(content, kBinarySignatures)) {
    return error;
  }
  // UTF-16 and nearly every binary format have a null byte among their first bytes.
  constexpr std::size_t kCheckedBytes = 16;
  if (const std::size_t index = content.substr(0, kCheckedBytes).find('\0');
      index != std::string_view::npos) {
    return fmt::format("the file is binary or UTF-16, since byte {} is a null byte; {}", index + 1,
                       kSaveAsUtf8);
  }
  return std::nullopt;
}

std::optional<std::string> find_text_format_error(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("\xEF\xBB\xBF \t\r\n"), text.size()));
  return find_signature_error(text, kTextSignatures);
}

}  // namespace pomona

#include "formats/csv/csv_table.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::array kColumns{CsvColumn{"name", true}, CsvColumn{"head_end", true}, CsvColumn{"note"}};

tl::expected<CsvTable, std::string> parse_table(std::string_view text) {
  return parse_csv_table(text, kColumns);
}

TEST(CsvTable, ReadsTheFormsThatSpreadsheetsSave) {
  for (const char* text : {
           "name,head_end\nt1,a\n",
           "name,head_end\nt1,a",
           "\xEF\xBB\xBFname,head_end\r\nt1,a\r\n",
           "name,head_end\rt1,a\r",
           "name;head_end\nt1;a\n",
           "sep=;\nname;head_end\nt1;a\n",
           "name\tnote\thead_end\nt1\t\ta\n",
           " Head End , NAME \n a , t1 \n",
           "\"name\",\"head-end\"\n\"t1\",\"a\"\n",
           "Tunnels, March\n,,\nname,head_end,,\n\n,,\nt1,a,,\n,,\n",
           "Orders for \"Pomona\"\nname,head_end\nt1,a\n",
           ",name,head_end\n,t1,a\n",
           "name,head_end\nname,head_end\nt1,a\n",
           "| name | head_end |\n| --- | :---: |\n| t1 | a |\n",
           "[Draft] <March>\nname,head_end\nt1,a\n",
       }) {
    const auto table = parse_table(text);
    ASSERT_TRUE(table) << text << table.error();
    ASSERT_EQ(table->rows.size(), 1) << text;
    EXPECT_THAT(table->rows[0].cells, ElementsAre("t1", "a", "")) << text;
    EXPECT_THAT(table->ignored_columns, ElementsAre()) << text;
  }
}

TEST(CsvTable, NumbersRowsAsASpreadsheetDoes) {
  const auto table = parse_table("Title\r\n\r\nname,head_end,note\r\nt1,a,\"two\r\nlines\"\r\n\r\nt2,b\r\n");
  ASSERT_EQ(table.value().rows.size(), 2);
  EXPECT_EQ(table->rows[0].number, 4);
  EXPECT_EQ(table->rows[1].number, 6);
}

TEST(CsvTable, ListsTheColumnsThatItIgnores) {
  EXPECT_THAT(parse_table("name,head_end,ntoe\nt1,a,x\n").value().ignored_columns, ElementsAre("ntoe"));
}

TEST(CsvTable, ListsAnUntitledColumnThatHasValues) {
  EXPECT_THAT(parse_table("name,,,head_end\nt1,,x,a\nt2,,y,a\n").value().ignored_columns,
              ElementsAre("(number 3, without a title)"));
}

TEST(CsvTable, NamesTheRowAndTheCauseOfAnError) {
  for (const auto& [text, expected_error] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "no header row with the columns name, head_end"},
           {"\xFF\xFEn", "the file is UTF-16"},
           {"name;tail\nt1;a\n", "no header row with the column head_end"},
           {"name,head_end,Name\n", "row 1: the header has the column name twice"},
           {"name,Head End\nt1,a\nt2\n", "row 3: Head End is empty"},
           {"name,head_end\nt1,a,500\n", "row 2: the row has 3 cells and the header 2"},
           {"name,head_end\nt1,\"a\nt2,b\n", "row 2: a quote is misplaced or not closed"},
           {"name,head_end,note\nt1,a,Z\xFCrich\n", "row 2: note is not UTF-8"},
       }) {
    const auto table = parse_table(text);
    ASSERT_FALSE(table) << text;
    EXPECT_THAT(table.error(), HasSubstr(expected_error));
  }
}

TEST(CsvTable, NamesTheFormatOfAFileThatIsNotCsv) {
  using namespace std::string_view_literals;
  for (const auto& [text, format] : std::vector<std::pair<std::string_view, const char*>>{
           {"PK\x03\x04\nname,head_end\nt1,a\n", "a workbook (.xlsx"},
           {"\xD0\xCF\x11\xE0\xA1\xB1", "an Excel workbook"},
           {"%PDF-1.7\n", "a PDF"},
           {"n\0a\0m\0e\0"sv, "binary or UTF-16"},
           {"\xEF\xBB\xBF\n<table><tr><td>name</td><td>head_end</td></tr></table>", "XML or HTML"},
           {R"([{"name": "t1", "head_end": "a"}])", "JSON"},
           {"NAME   HEAD-END\nt1     a\n", "separated by spaces"}}) {
    EXPECT_THAT(parse_table(text).error(), testing::AllOf(HasSubstr(format), HasSubstr("CSV"))) << text;
  }
  EXPECT_THAT(parse_table("By name and head_end\nid,router\nt1,a\n").error(), HasSubstr(kNoHeaderError));
}

TEST(CsvTable, RefusesARowPastTheSizeLimit) {
  const std::string cell(kMaxCsvRowBytes + 1, 'x');
  EXPECT_THAT(parse_table(cell).error(), HasSubstr("row 1: the row exceeds the limit of 1 MiB"));
  EXPECT_THAT(parse_table("name,head_end,note\nt1,a," + cell + "\n").error(),
              HasSubstr("row 2: the row exceeds the limit of 1 MiB"));
}

TEST(CsvTable, RefusesARowPastTheColumnLimit) {
  EXPECT_THAT(parse_table("name,head_end\n" + std::string(kMaxCsvColumns + 1, ',')).error(),
              HasSubstr("row 2: the row exceeds"));
}

TEST(CsvTable, WritesTextThatStaysTextAndReadsItBack) {
  EXPECT_EQ(format_csv_row(std::vector<std::string>{"a", "=1+1"}), "a,'=1+1\n");
  for (const char* note :
       {"=1+1", "'=1+1", "'quoted'", "@x", "-1", "a,b;c", "say \"hi\"", "two\nlines", "Zürich"}) {
    const std::vector<std::string> cells{"t1", "a", note};
    EXPECT_EQ(parse_table("name,head_end,note\n" + format_csv_row(cells)).value().rows.at(0).cells, cells);
  }
}

TEST(CsvTable, RefusesAColumnThatResemblesAMissingOne) {
  const std::vector<CsvColumn> columns{{"name", true}, {"max_delay_us"}, {"priority"}};
  for (const std::string header : {"Max delay (ms)", "max_delay", "priorty"}) {
    const auto table = parse_csv_table("name," + header + "\nt,5\n", columns);
    ASSERT_FALSE(table) << header;
    EXPECT_THAT(table.error(), testing::HasSubstr('"' + header + "\" resembles"));
  }
  EXPECT_TRUE(parse_csv_table("name,notes,max_delay_us,max_delay_ms\nt,,5000,5\n", columns));
}

}  // namespace
}  // namespace pomona

#include "formats/topology_import/names.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(MakeValidName, TransliteratesLettersInEitherNormalForm) {
  EXPECT_EQ(make_valid_name("S\u00e3o Paulo"), "Sao-Paulo");
  EXPECT_EQ(make_valid_name("Sa\u0303o Paulo"), "Sao-Paulo");
}

TEST(MakeValidName, TransliteratesOtherScripts) {
  EXPECT_EQ(make_valid_name("大阪 1"), "da-ban-1");
  EXPECT_EQ(make_valid_name("Αθήνα"), "Athena");
  EXPECT_EQ(make_valid_name("Москва"), "Moskva");
}

TEST(FindLabelError, RefusesALabelThatWouldLoseLetters) {
  EXPECT_TRUE(find_label_error("Z\xFCrich"));
  EXPECT_TRUE(find_label_error("ភ្នំពេញ"));
  EXPECT_FALSE(find_label_error("Zürich ★"));
}

}  // namespace
}  // namespace pomona

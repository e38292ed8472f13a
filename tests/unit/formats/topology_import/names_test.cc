#include "formats/topology_import/names.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(MakeValidName, TransliteratesLettersInEitherNormalForm) {
  EXPECT_EQ(make_valid_name("S\u00e3o Paulo"), "Sao-Paulo");
  EXPECT_EQ(make_valid_name("Sa\u0303o Paulo"), "Sao-Paulo");
}

TEST(MakeValidName, SkipsWhatHasNoAsciiForm) {
  EXPECT_EQ(make_valid_name("東京 1"), "1");
  EXPECT_EQ(make_valid_name("東京"), "unnamed");
  EXPECT_EQ(make_valid_name("Z\xFCrich"), "Zrich");
}

}  // namespace
}  // namespace pomona

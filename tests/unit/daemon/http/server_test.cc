#include "daemon/http/server.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(HttpSettings, AnyAddressButLoopbackNeedsTls) {
  EXPECT_EQ(find_http_settings_error({.listener = {.address = "::1"}, .tokens = {"a"}}), std::nullopt);
  EXPECT_THAT(find_http_settings_error({.listener = {.address = "0.0.0.0"}, .tokens = {"a"}}),
              Optional(HasSubstr("certificate")));
  EXPECT_THAT(find_http_settings_error({.listener = {.certificate_file = "missing.pem"}, .tokens = {"a"}}),
              Optional(HasSubstr("missing.pem")));
}

TEST(HttpSettings, NeedsAnAdminTokenThatIsNotReadOnly) {
  EXPECT_THAT(find_http_settings_error({}), Optional(HasSubstr("token")));
  EXPECT_THAT(find_http_settings_error({.tokens = {"a", "b"}, .read_only_tokens = {"b"}}),
              Optional(HasSubstr("token")));
}

}  // namespace
}  // namespace pomona

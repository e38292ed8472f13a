#pragma once

#include <gmock/gmock.h>

#include "verify/checks/violations.h"

namespace pomona::verify {

inline void PrintTo(const Violation& violation, std::ostream* stream) {
  *stream << violation.promise << ": " << violation.message;
}

inline testing::Matcher<Violation> is_violation(std::string_view promise, const std::string& excerpt) {
  return testing::FieldsAre(std::string(promise), testing::HasSubstr(excerpt), testing::_);
}

}  // namespace pomona::verify

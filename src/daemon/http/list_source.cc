#include "daemon/http/list_source.h"

namespace pomona {

BodySource::Progress ListSource::produce_slice(std::string& slice) {
  for (; !arrays_.empty(); arrays_.pop_front()) {
    Array& array = arrays_.front();
    slice += std::exchange(array.leading_text, "");
    for (; next_index_ < array.size && slice.size() < kSliceBytes; ++next_index_) {
      slice += next_index_ == 0 ? "" : ",";
      array.append_element(slice, next_index_);
    }
    if (slice.size() >= kSliceBytes) {
      return Progress::kMore;
    }
    next_index_ = 0;
  }
  slice += trailing_text_;
  return Progress::kFinished;
}

}  // namespace pomona

#include "daemon/http/list_source.h"

#include <fmt/core.h>

namespace pomona {

ListSource::ListSource(const Json& small_fields) : prefix_(format_json(small_fields)) {
  prefix_.pop_back();
  prefix_ += small_fields.empty() ? "" : ",";
}

BodySource::Progress ListSource::produce_slice(std::string& slice) {
  while (!lists_.empty()) {
    const List& list = lists_.front();
    if (!prefix_.empty()) {
      slice += fmt::format("{}\"{}\":[", std::exchange(prefix_, ""), list.key);
    }
    for (; next_index_ < list.size; ++next_index_) {
      if (slice.size() >= kSliceBytes) {
        return Progress::kMore;
      }
      slice.append(next_index_ == 0 ? "" : ",").append(list.format_element(next_index_));
    }
    slice += ']';
    prefix_ = ",";
    next_index_ = 0;
    lists_.pop_front();
  }
  slice += "}\n";
  return Progress::kFinished;
}

}  // namespace pomona

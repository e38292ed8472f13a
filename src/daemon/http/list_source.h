// A JSON object whose large fields are arrays. It holds a snapshot of the elements, and encodes them in
// slices.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "daemon/http/response.h"
#include "formats/api/json.h"

namespace pomona {

class ListSource final : public BodySource {
 public:
  // `small_fields` is an object.
  explicit ListSource(const Json& small_fields = Json::object());

  // An object has at least one list.
  template <typename Element>
  void add_list(std::string_view key, std::vector<Element> elements) {
    const std::size_t size = elements.size();
    lists_.push_back({key, size, [elements = std::move(elements)](std::size_t index) {
                        return format_as_json(elements[index]);
                      }});
  }

  Progress produce_slice(std::string& slice) override;

 private:
  struct List {
    std::string_view key;
    std::size_t size = 0;
    std::function<std::string(std::size_t)> format_element;
  };

  std::string prefix_;  // The text before the key of the first remaining list; empty once that list is open.
  std::deque<List> lists_;
  std::size_t next_index_ = 0;
};

}  // namespace pomona

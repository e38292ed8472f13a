// A JSON text whose large parts are arrays. It holds a snapshot of their elements, and encodes them in
// slices.
#pragma once

#include <deque>
#include <utility>

#include "daemon/http/owned_bytes.h"
#include "daemon/http/response.h"
#include "formats/api/json.h"

namespace pomona {

class ListSource final : public BodySource {
 public:
  void add_text(std::string_view text) { trailing_text_ += text; }

  template <typename Element>
  void add_array(std::vector<Element> elements) {
    const std::size_t size = elements.size();
    const std::size_t byte_count = count_owned_bytes(elements);
    add_array(size, byte_count, [elements = std::move(elements)](std::string& text, std::size_t index) {
      append_json(text, elements[index]);
    });
  }

  // `append_element` owns `byte_count` bytes.
  void add_array(std::size_t size, std::size_t byte_count,
                 std::function<void(std::string&, std::size_t)> append_element) {
    snapshot_bytes_ += byte_count;
    arrays_.push_back(
        {std::exchange(trailing_text_, std::string(1, ']')) + '[', size, std::move(append_element)});
  }

  [[nodiscard]] std::size_t get_snapshot_bytes() const { return snapshot_bytes_; }
  Progress produce_slice(std::string& slice) override;

 private:
  struct Array {
    std::string leading_text;
    std::size_t size = 0;
    std::function<void(std::string&, std::size_t)> append_element;
  };

  std::deque<Array> arrays_;
  std::string trailing_text_;
  std::size_t next_index_ = 0;
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace pomona

// Two visitors with the same interface, so that one description of a file's keys both reads and writes it.
#pragma once

#include <set>

#include "formats/config/toml_values.h"

namespace pomona {

// Assigns fields from a table. It keeps the first error, as "LINE: KEY: message".
class TableReader {
 public:
  // `path` is the table's dotted name with a trailing dot, or empty for the root.
  TableReader(const toml::table& table, std::string path) : table_(table), path_(std::move(path)) {}

  void bind_optional(std::string_view key, auto&& field) {
    if (const toml::node* node = find_node(key)) {
      if (const DecodeResult result = decode_value(*node, field); !result) {
        record_error(*node, key, result.error());
      }
    }
  }

  void bind_required(std::string_view key, auto&& field) {
    if (!table_.contains(key)) {
      record_error(table_, key, "this required key is missing");
    }
    bind_optional(key, field);
  }

  void bind_table(std::string_view key, auto& fields) {
    const toml::node* node = find_node(key);
    const toml::table empty_table;
    read_child(node == nullptr ? empty_table : *node, key, fields);
  }

  void bind_tables(std::string_view key, auto& elements) {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      return;
    }
    if (!node->is_array()) {
      record_error(*node, key, make_mismatch(fmt::format("[[{}]] tables", key), *node).error());
      return;
    }
    for (const toml::node& element : *node->as_array()) {
      const std::string indexed_key = fmt::format("{}[{}]", key, elements.size());
      read_child(element, indexed_key, elements.emplace_back());
    }
  }

  template <typename Element>
  void bind_tables(std::string_view key, std::optional<std::vector<Element>>& elements) {
    if (find_node(key) != nullptr) {
      bind_tables(key, elements.emplace());
    }
  }

  // An unknown key takes precedence, because a misspelled key also causes a missing one.
  [[nodiscard]] std::optional<std::string> find_error() const {
    for (const auto& [key, node] : table_) {
      if (!known_keys_.contains(key.str())) {
        return format_error(node, key.str(),
                            fmt::format("unknown key; the keys here are {}", fmt::join(known_keys_, ", ")));
      }
    }
    return error_;
  }

 private:
  const toml::node* find_node(std::string_view key) {
    known_keys_.insert(key);
    return table_.get(key);
  }

  void read_child(const toml::node& node, std::string_view key, auto& fields) {
    if (!node.is_table()) {
      record_error(node, key, make_mismatch("a table", node).error());
      return;
    }
    TableReader child(*node.as_table(), fmt::format("{}{}.", path_, key));
    bind_fields(child, fields);
    if (!error_) {
      error_ = child.find_error();
    }
  }

  void record_error(const toml::node& node, std::string_view key, std::string_view message) {
    if (!error_) {
      error_ = format_error(node, key, message);
    }
  }

  [[nodiscard]] std::string format_error(const toml::node& node, std::string_view key,
                                         std::string_view message) const {
    return fmt::format("{}: {}{}: {}", std::max(node.source().begin.line, 1U), path_, key, message);
  }

  const toml::table& table_;
  std::string path_;
  std::set<std::string_view> known_keys_;
  std::optional<std::string> error_;
};

// Builds a table from fields. It omits optional fields that are absent or empty.
class TableWriter {
 public:
  static toml::table write_table(auto& fields) {
    TableWriter writer;
    bind_fields(writer, fields);
    return std::move(writer.table_);
  }

  void bind_required(std::string_view key, const auto& field) { table_.insert(key, encode_value(field)); }

  void bind_optional(std::string_view key, const auto& field) {
    bool is_present = true;
    if constexpr (requires { field.has_value(); }) {
      is_present = field.has_value();
    } else if constexpr (requires { field.empty(); }) {
      is_present = !field.empty();
    }
    if (is_present) {
      bind_required(key, field);
    }
  }

  void bind_table(std::string_view key, auto& fields) { table_.insert(key, write_table(fields)); }

  void bind_tables(std::string_view key, auto& elements) {
    toml::array array;
    for (auto& element : elements) {
      array.push_back(write_table(element));
    }
    table_.insert(key, std::move(array));
  }

  template <typename Element>
  void bind_tables(std::string_view key, std::optional<std::vector<Element>>& elements) {
    if (elements) {
      bind_tables(key, *elements);
    }
  }

 private:
  toml::table table_;
};

}  // namespace pomona

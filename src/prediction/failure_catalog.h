// The elements of a network that can fail: links, SRLGs and routers.
#pragma once

#include <tl/expected.hpp>

#include "prediction/network_model.h"

namespace pomona {

// What fails together.
struct Failure {
  std::string name;
  std::set<std::string> links;  // It includes those of `routers`.
  std::set<std::string> routers;
};

std::vector<EdgeIndex> list_failed_edges(const Graph& graph, const Failure& failure);

struct FailureKinds {
  bool has_srlgs = false;  // A link without an SRLG is a risk of its own.
  bool has_routers = false;
  bool has_links = false;
};

inline constexpr FailureKinds kAllFailureKinds{true, true, true};

class FailureCatalog {
 public:
  explicit FailureCatalog(const ReportedNetwork& state);

  // `name` is that of an element, or has the prefix link/, srlg/ or router/. The result is nullopt if the
  // name is unknown, and an error if it is ambiguous. Without `has_routers`, a router needs the prefix.
  [[nodiscard]] tl::expected<std::optional<Failure>, std::string> find_element(const std::string& name,
                                                                               bool has_routers) const;
  [[nodiscard]] std::vector<Failure> list_single_failures(FailureKinds kinds) const;

 private:
  std::map<std::string, std::set<std::string>> links_by_srlg_;
  std::map<std::string, std::set<std::string>> links_by_router_;
  std::map<std::string, bool> has_srlg_by_link_;
};

}  // namespace pomona

#include "daemon/http/tunnel_list_source.h"

#include <utility>

#include "formats/api/json.h"

namespace pomona {
namespace {

class TunnelListSource final : public BodySource {
 public:
  TunnelListSource(ApiBackend& backend, std::vector<TunnelView> first_page)
      : backend_(backend), page_(std::move(first_page)) {}

  Progress produce_slice(std::string& slice) override {
    slice += std::exchange(prefix_, "");
    if (next_index_ == kTunnelsPerPage) {
      auto page = backend_.get_tunnel_page(page_.back().name, kTunnelsPerPage);
      if (!page) {
        return Progress::kFailed;
      }
      page_ = std::move(*page);
      next_index_ = 0;
    }
    for (; next_index_ < page_.size() && slice.size() < kSliceBytes; ++next_index_) {
      slice += std::exchange(separator_, ",");
      append_json(slice, page_[next_index_]);
    }
    if (next_index_ < page_.size() || page_.size() == kTunnelsPerPage) {
      return Progress::kMore;
    }
    slice += "]}\n";
    return Progress::kFinished;
  }

 private:
  ApiBackend& backend_;
  std::vector<TunnelView> page_;
  std::size_t next_index_ = 0;
  std::string_view prefix_ = R"({"tunnels":[)";
  std::string_view separator_;
};

}  // namespace

HttpResponse make_tunnel_list_response(ApiBackend& backend) {
  auto page = backend.get_tunnel_page({}, kTunnelsPerPage);
  if (!page) {
    return make_reply_response(tl::unexpected(page.error()));
  }
  return {.source = std::make_shared<TunnelListSource>(backend, std::move(*page))};
}

}  // namespace pomona

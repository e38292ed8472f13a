// The replica role: keeps a copy of the outage file of each owner, and only answers it.
#pragma once

#include <map>

#include "daemon/outages/outage_transfer.h"

namespace pomona {

class OutageCopyHost {
 public:
  OutageCopyHost(std::filesystem::path data_directory, OutageChannel channel)
      : data_directory_(std::move(data_directory)), channel_(std::move(channel)) {}

  // `owner` is a valid name.
  void handle_frame(const std::string& owner, std::string_view bytes);
  // Of all generations.
  void erase_copy(const std::string& owner);
  // A former owner no longer writes its copy, whose records expire like any others.
  void erase_expired_copies(Duration max_age);

 private:
  void erase_files(std::function<bool(const std::filesystem::directory_entry&)> is_erased);
  void start_request(const std::string& owner, wire::OutageRequest request);

  std::filesystem::path data_directory_;
  OutageChannel channel_;
  // By each owner with a running request: the request of a later connection.
  std::map<std::string, std::optional<wire::OutageRequest>> next_requests_;
};

std::filesystem::path get_outage_copy_path(const std::filesystem::path& data_directory,
                                           const std::string& owner, std::uint64_t generation = 0);

}  // namespace pomona

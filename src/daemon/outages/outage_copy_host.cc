#include "daemon/outages/outage_copy_host.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "daemon/outages/outage_patch.h"

namespace pomona {
namespace {

constexpr std::string_view kCopyPrefix = "outage-copy-";

// Without a write-ahead log, the database file is the whole copy, and can be read as it is.
OutagePosition apply_patch(const std::filesystem::path& path, const wire::OutagePatch& patch) {
  if (!exists(path)) {
    return {};
  }
  check_free_space(path, patch.ByteSizeLong());
  SqliteConnection connection(path);
  connection.execute_script(
      "PRAGMA busy_timeout = 1000; PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL;"
      "PRAGMA temp_store = MEMORY; PRAGMA cell_size_check = ON; BEGIN IMMEDIATE");
  auto read_position =
      [row = connection.prepare_statement("SELECT epoch, transaction_count FROM progress")]() mutable {
        row.bind_parameters({});
        OutagePosition position;
        while (row.read_next_row()) {
          position = {row.get_integer(0), row.get_integer(1)};
        }
        return position;
      };
  if (read_position() == decode_outage_position(patch.base())) {
    apply_patchsets(connection, {patch.patchsets().begin(), patch.patchsets().end()});
  }
  const OutagePosition position = read_position();
  connection.execute_script("COMMIT");
  return position;
}

wire::OutageResponse serve_request(const std::filesystem::path& path, const wire::OutageRequest& request,
                                   const std::atomic<bool>& is_canceled) {
  wire::OutageResponse response;
  response.set_number(request.number());
  try {
    if (request.has_write()) {
      write_outage_chunk(path, request.write(), is_canceled);
      if (request.write().is_last()) {
        install_staging_file(path);
      }
    }
    try {
      *response.mutable_position() = encode_outage_position(
          request.has_patch() ? apply_patch(path, request.patch()) : read_outage_position(path));
    } catch (const SqliteError& error) {
      if (!is_corruption(error)) {
        throw;
      }
      std::filesystem::remove(path);  // The empty position makes the owner refill it.
    }
    if (request.has_read()) {
      *response.mutable_chunk() =
          read_outage_chunk(FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)),
                            request.read().offset(), request.read().max_bytes());
    }
  } catch (const std::runtime_error& error) {
    response.set_error(error.what());
  }
  return response;
}

}  // namespace

std::filesystem::path get_outage_copy_path(const std::filesystem::path& data_directory,
                                           const std::string& owner, std::uint64_t generation) {
  return data_directory /
         fmt::format("{}{}{}.db", kCopyPrefix, owner, generation == 0 ? "" : fmt::format("@{}", generation));
}

void OutageCopyHost::handle_frame(const std::string& owner, std::string_view bytes) {
  wire::OutageRequest request;
  if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  if (const auto [entry, is_idle] = next_requests_.try_emplace(owner); is_idle) {
    start_request(owner, std::move(request));
  } else {
    entry->second = std::move(request);
  }
}

void OutageCopyHost::start_request(const std::string& owner, wire::OutageRequest request) {
  const std::filesystem::path path = get_outage_copy_path(data_directory_, owner, request.generation());
  channel_.submit_job(
      [this, owner, path, request = std::move(request)](const std::atomic<bool>& is_canceled) {
        return [this, owner, frame = serve_request(path, request, is_canceled).SerializeAsString()] {
          channel_.send_frame(owner, frame);
          if (auto next = std::exchange(next_requests_.at(owner), std::nullopt)) {
            start_request(owner, std::move(*next));
          } else {
            next_requests_.erase(owner);
          }
        };
      });
}

void OutageCopyHost::erase_copy(const std::string& owner) {
  erase_files([stem = fmt::format("{}{}", kCopyPrefix, owner)](const std::filesystem::directory_entry& file) {
    const std::string name = file.path().filename();
    return name.substr(0, std::min(name.find('@'), name.rfind(".db"))) == stem;
  });
}

void OutageCopyHost::erase_expired_copies(Duration max_age) {
  erase_files([max_age](const std::filesystem::directory_entry& file) {
    std::error_code error;
    const auto write_time = file.last_write_time(error);
    return !error && file.path().filename().string().starts_with(kCopyPrefix) &&
           std::chrono::floor<Duration>(std::chrono::file_clock::now() - write_time) > max_age;
  });
}

void OutageCopyHost::erase_files(std::function<bool(const std::filesystem::directory_entry&)> is_erased) {
  channel_.submit_job([directory = data_directory_,
                       is_erased = std::move(is_erased)](const std::atomic<bool>& /*is_canceled*/) {
    std::error_code error;
    for (std::filesystem::directory_iterator file(directory, error); file != end(file);
         file.increment(error)) {
      if (is_erased(*file)) {
        std::filesystem::remove(*file, error);
      }
    }
    return [] {};
  });
}

}  // namespace pomona

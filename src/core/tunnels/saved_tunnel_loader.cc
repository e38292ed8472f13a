#include "core/tunnels/saved_tunnel_loader.h"

#include <fmt/core.h>

#include "core/tunnels/saved_tunnel.h"

namespace pomona {

void SavedTunnelLoader::start_loading() {
  phase_ = Phase::kRemoving;
  is_log_ready_ = log_.is_ready();
  table_.set_loaded_commit_index(log_.get_trusted_index());
  last_tunnel_.reset();
  last_key_.clear();
  run_due_steps();
}

void SavedTunnelLoader::run_due_steps() {
  for (WorkShare share(context_.budget); has_due_step() && share.take_step();) {
    if (phase_ == Phase::kRemoving) {
      remove_next_tunnel();
    } else if (phase_ == Phase::kLoading) {
      load_next_entry();
    } else {
      publish_next_tunnel();
    }
  }
}

const Tunnel* SavedTunnelLoader::take_next_tunnel() {
  const auto& tunnels = table_.get_all();
  const auto next = last_tunnel_ ? tunnels.upper_bound(*last_tunnel_) : tunnels.begin();
  if (next == tunnels.end()) {
    last_tunnel_.reset();
    return nullptr;
  }
  last_tunnel_ = next->first;
  return next->second.get();
}

void SavedTunnelLoader::remove_next_tunnel() {
  const Tunnel* tunnel = take_next_tunnel();
  if (tunnel == nullptr) {
    phase_ = Phase::kLoading;
  } else if (!log_.get_entries().contains(make_tunnel_key(tunnel->name))) {
    lifecycle_.remove_tunnel(tunnel->id);
  }
}

void SavedTunnelLoader::load_next_entry() {
  const auto next = log_.get_entries().upper_bound(last_key_);
  if (next == log_.get_entries().end()) {
    phase_ = is_log_ready_ ? Phase::kPublishing : Phase::kIdle;
    if (is_log_ready_) {
      table_.start_publishing();
    }
    return;
  }
  last_key_ = next->first;
  if (last_key_.starts_with(kTunnelKeyPrefix)) {
    load_tunnel(last_key_.substr(kTunnelKeyPrefix.size()), next->second);
  } else if (is_log_ready_) {
    path_hints_.remove_if_orphan(last_key_);
  }
}

void SavedTunnelLoader::load_tunnel(const std::string& name, const LogEntry& entry) {
  std::optional<TunnelSpec> spec = decode_saved_tunnel(entry.value);
  if (const auto error = spec ? find_spec_error(settings_.name, name, *spec) : "it does not decode") {
    context_.raise_alarm("invalid_saved_tunnel", fmt::format("saved tunnel \"{:.80}\": {}", name, *error));
    if (is_valid_name(name)) {
      lifecycle_.load_invalid_tunnel(name, std::move(spec).value_or(TunnelSpec()), entry.index, *error);
    }
  } else {
    lifecycle_.load_saved_tunnel(name, std::move(*spec), decode_revision(entry.value, entry.index));
  }
}

void SavedTunnelLoader::publish_next_tunnel() {
  if (const Tunnel* tunnel = take_next_tunnel()) {
    table_.publish_event(*tunnel, ChangeCause::kStart);
  } else {
    phase_ = Phase::kIdle;
    queue_.handle_topology_changed();  // Blocked setups may now preempt.
  }
}

}  // namespace pomona

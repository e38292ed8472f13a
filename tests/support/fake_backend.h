// A backend that records commands, and replies at once unless a test holds the replies back.
#pragma once

#include <algorithm>

#include "daemon/http/backend.h"
#include "tests/support/empty_records.h"

namespace pomona {

struct FakeBackend : ApiBackend {
  void submit_command(Command command, ReplyHandler handle_reply,
                      std::function<bool()> /*is_abandoned*/) override {
    commands.push_back(command);
    if (holds_replies) {
      held_handlers.push_back(std::move(handle_reply));
    } else if (const auto* put = std::get_if<PutTunnel>(&command)) {
      handle_reply(TunnelResult{.tunnel = {.name = put->name, .spec = put->spec}, .is_created = true});
    } else {
      handle_reply(Done{});
    }
  }

  void reload_configuration(ReplyHandler handle_reply) override {
    handle_reply(tl::unexpected(CommandError{ErrorCode::kRefused, "in use", std::nullopt, {{"a", "t"}}}));
  }

  Reply set_emulation(const std::vector<LinkEmulation>& changes,
                      std::optional<UnixTime> /*due_time*/) override {
    emulation = changes;
    return Done{};
  }

  tl::expected<std::vector<TunnelView>, CommandError> get_tunnel_page(std::string_view after_name,
                                                                      std::size_t max_count) override {
    if (!tunnels) {
      return make_error(ErrorCode::kNotReady, "waiting for b");
    }
    const auto first = std::ranges::upper_bound(*tunnels, after_name, std::less<>(), &TunnelView::name);
    return std::vector(first,
                       first + std::min<std::ptrdiff_t>(tunnels->end() - first, std::ptrdiff_t(max_count)));
  }

  tl::expected<TunnelView, CommandError> get_tunnel(std::string_view /*name*/) override {
    return make_error(ErrorCode::kNotFound, "no such tunnel");
  }

  std::vector<LinkView> get_links() override { return links; }
  std::vector<LinkSummary> get_link_summaries() override { return {}; }
  DatabaseView get_database() override { return database; }
  std::vector<RouteView> get_routes() override { return {}; }
  ForwardingView get_forwarding_table() override { return forwarding_table; }
  void start_label_quarantine() override { has_label_quarantine = true; }
  StatusView get_status() override { return {.name = "a"}; }
  RecordBackend& get_records() override { return records; }
  void log_warning(std::string_view event, std::string_view /*message*/) override {
    warnings.emplace_back(event);
  }

  EmptyRecords records;
  ForwardingView forwarding_table;
  bool has_label_quarantine = false;
  std::vector<Command> commands;
  bool holds_replies = false;
  std::vector<ReplyHandler> held_handlers;
  std::vector<LinkEmulation> emulation;
  std::vector<LinkView> links;
  DatabaseView database;
  std::optional<std::vector<TunnelView>> tunnels;  // Sorted by name. Without them the router is not ready.
  std::vector<std::string> warnings;
};

}  // namespace pomona

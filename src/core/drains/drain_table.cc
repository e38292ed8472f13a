#include "core/drains/drain_table.h"

#include <fmt/core.h>

#include <algorithm>

namespace pomona {
namespace {

constexpr std::string_view kKeyPrefix = "drain/";

std::string make_key(const Drain& drain) {
  return fmt::format("{}{}/{}", kKeyPrefix, get_enum_name(drain.kind), drain.name);
}

std::optional<Drain> parse_key(std::string_view key) {
  key.remove_prefix(kKeyPrefix.size());
  const std::size_t separator = key.find('/');
  const std::optional<DrainKind> kind = parse_enum<DrainKind>(key.substr(0, separator));
  return kind ? std::optional(Drain{*kind, std::string(key.substr(separator + 1))}) : std::nullopt;
}

bool covers_link(const Drain& drain, const LinkSettings& link) {
  return (drain.kind == DrainKind::kLink && drain.name == link.name) ||
         (drain.kind == DrainKind::kSrlg && std::ranges::count(link.srlgs, drain.name) > 0);
}

bool covers_anything(const Drain& drain, const RouterSettings& settings) {
  return (drain.kind == DrainKind::kRouter && drain.name == settings.name) ||
         std::ranges::any_of(settings.links,
                             [&](const LinkSettings& link) { return covers_link(drain, link); });
}

}  // namespace

DrainTable::DrainTable(Context& context, const RouterSettings& settings, RequestLog& log)
    : context_(context), settings_(settings), log_(log) {
  load_drains();
}

void DrainTable::submit_command(RequestId request, const SetDrain& command) {
  const Drain& drain = command.drain;
  // A saved drain can be cleared even after its link has left the configuration.
  if (!covers_anything(drain, settings_) && !drains_.contains(drain)) {
    context_.send_reply(
        request, make_error(ErrorCode::kNotFound, fmt::format("{} has no {} \"{:.80}\"", settings_.name,
                                                              get_enum_name(drain.kind), drain.name)));
  } else if (auto error = log_.find_write_error()) {
    context_.send_reply(request, tl::unexpected(std::move(*error)));
  } else {
    const auto value = command.is_drained ? std::optional<std::string>("") : std::nullopt;
    pending_commands_.push_back({log_.append(make_key(drain), value), request,
                                 context_.now.monotonic + settings_.timers.request_timeout});
  }
}

void DrainTable::load_drains() {
  drains_.clear();
  const LogEntries& entries = log_.get_entries();
  for (auto entry = entries.lower_bound(kKeyPrefix);
       entry != entries.end() && entry->first.starts_with(kKeyPrefix); ++entry) {
    if (std::optional<Drain> drain = parse_key(entry->first)) {
      drains_.insert(std::move(*drain));
    }
  }
}

bool DrainTable::finish_commands() {
  bool has_commit = false;
  while (!pending_commands_.empty() && pending_commands_.front().index <= log_.get_commit_index()) {
    if (pending_commands_.front().deadline != kNever) {
      context_.send_reply(pending_commands_.front().request, Done{});
    }
    pending_commands_.pop_front();
    has_commit = true;
  }
  for (PendingCommand& command : pending_commands_) {
    if (command.deadline <= context_.now.monotonic) {
      command.deadline = kNever;
      context_.send_reply(command.request,
                          tl::unexpected(log_.find_write_error().value_or(CommandError{
                              ErrorCode::kTimeout, "the request log has not committed the drain"})));
    }
  }
  if (has_commit) {
    load_drains();
  }
  return has_commit;
}

TimePoint DrainTable::get_next_deadline() const {
  return pending_commands_.empty()
             ? kNever
             : std::ranges::min(pending_commands_, {}, &PendingCommand::deadline).deadline;
}

bool DrainTable::is_router_drained() const {
  return drains_.contains({DrainKind::kRouter, settings_.name});
}

std::set<LinkId> DrainTable::get_drained_links() const {
  std::set<LinkId> links;
  for (const LinkSettings& link : settings_.links) {
    if (std::ranges::any_of(drains_, [&](const Drain& drain) { return covers_link(drain, link); })) {
      links.insert(make_link_id(link.name));
    }
  }
  return links;
}

}  // namespace pomona

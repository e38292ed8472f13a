#include <fmt/core.h>

#include <deque>
#include <iostream>

#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"

namespace pomona {
namespace {

// Following must not slow down a restoration, so routers send their events in groups.
constexpr std::chrono::milliseconds kBatchingInterval(100);
constexpr Duration kReconnectInterval = std::chrono::seconds(1);
constexpr int kMaxRefusalCount = 3;

struct EventOptions {
  std::string router;
  std::optional<std::uint64_t> after;
  std::vector<std::string> kinds = {"tunnel", "adjacency", "congestion", "alarm"};
  bool is_following = false;
};

EventQuery make_query(const EventOptions& options, std::uint64_t default_after) {
  EventQuery query{.after = options.after.value_or(default_after)};
  for (const std::string& kind : options.kinds) {
    query.kinds.push_back(parse_enum<EventKind>(kind).value());
  }
  return query;
}

Json encode_event(const std::string& router, const RecordedEvent& event) {
  Json json = encode_json(event);
  json["router"] = router;
  return json;
}

void print_event(Json event) {
  std::string line;
  for (const char* key : {"time_unix_us", "router", "number", "kind"}) {
    line += format_field(key, event[key]) + "  ";
    event.erase(key);
  }
  event.erase("setup");
  print_line(escape_for_terminal(line + format_field("", event)));
}

void print_gap(const std::string& router, std::uint64_t missed_count) {
  print_error_line(fmt::format("pomona: {} has already dropped {} events", router, missed_count));
}

ExitStatus list_events(Application& application, const EventOptions& options) {
  RouterErrors unanswered;
  Json::array_t events;
  Json routers = Json::array();
  for (const auto& [router, page] : query_routers(application, select_routers(application, options.router),
                                                  make_events_call(make_query(options, 0)), unanswered)) {
    routers.push_back({{"router", router},
                       {"boot_id", format_hex(page.boot_id)},
                       {"missed_count", page.missed_count},
                       {"last_number", page.last_number}});
    for (const RecordedEvent& event : page.events) {
      events.push_back(encode_event(router, event));
    }
  }
  if (options.router.empty()) {
    add_unlisted_neighbors(application, unanswered);
  }
  std::ranges::stable_sort(events, {},
                           [](const Json& event) { return event["time_unix_us"].get<std::int64_t>(); });
  return print_answers(application, {{"routers", routers}, {"events", std::move(events)}}, unanswered,
                       [](const Json& document) {
                         std::ranges::for_each(document["events"], print_event);
                         for (const Json& router : document["routers"]) {
                           if (router["missed_count"] != 0) {
                             print_gap(router["router"], router["missed_count"]);
                           }
                         }
                       });
}

void print_page(const std::string& router, const EventPage& page, bool has_restarted, bool is_json) {
  if (has_restarted) {
    print_error_line(
        fmt::format("pomona: {} may have restarted, so some of its events may be missing", router));
  } else if (page.missed_count > 0) {
    print_gap(router, page.missed_count);
  }
  if (page.missed_count > 0 && is_json) {
    print_line(format_json({{"router", router},
                            {"kind", "gap"},
                            {"boot_id", format_hex(page.boot_id)},
                            {"missed_count", page.missed_count}}));
  }
  for (const RecordedEvent& event : page.events) {
    if (is_json) {
      print_line(format_json(encode_event(router, event)));
    } else {
      print_event(encode_event(router, event));
    }
  }
}

// The event stream of one router. After a failure it continues from its last page.
class EventFollower {
 public:
  EventFollower(Application& application, std::string router, EventQuery query)
      : application_(application), router_(std::move(router)), query_(std::move(query)) {}

  void open_stream(Duration delay) {
    application_.get_client().follow_events(
        router_, query_, kBatchingInterval,
        [this](const ApiResult<EventPage>& page) { page ? handle_page(*page) : handle_error(page.error()); },
        delay);
  }

  // Whether the router has never answered, or keeps refusing the request.
  [[nodiscard]] bool has_failed() const {
    return error_ && (!has_answered_ || refusal_count_ >= kMaxRefusalCount);
  }
  [[nodiscard]] const CommandError& get_error() const { return error_.value(); }

 private:
  void handle_page(const EventPage& page) {
    if (std::exchange(error_, std::nullopt)) {
      print_error_line(fmt::format("pomona: following {} again", router_));
    }
    has_answered_ = true;
    refusal_count_ = 0;
    print_page(router_, page, query_.boot_id && query_.boot_id != page.boot_id,
               application_.get_options().is_json);
    query_.after = page.last_number;
    query_.boot_id = page.boot_id;
  }

  // A refusal may be temporary too, such as the 429 of a proxy.
  void handle_error(CommandError error) {
    if (!error.message.starts_with(router_ + ' ')) {
      error.message = fmt::format("{}: {}", router_, error.message);
    }
    if (!error_ || error_->message != error.message) {
      print_error_line(escape_for_terminal("pomona: " + error.message));
    }
    refusal_count_ = is_outcome_unknown(error.code) ? 0 : refusal_count_ + 1;
    error_ = std::move(error);
    // Without a first page the position is unknown. A boot that is not the router's selects all its events.
    query_.boot_id = query_.boot_id.value_or(0);
    open_stream(kReconnectInterval);
  }

  Application& application_;
  std::string router_;
  EventQuery query_;
  std::optional<CommandError> error_;  // Since the last page.
  int refusal_count_ = 0;
  bool has_answered_ = false;
};

// Runs until it is interrupted, its output fails, or it has failed for every router.
ExitStatus follow_events(Application& application, const EventOptions& options) {
  std::deque<EventFollower> followers;
  for (const std::string& router : select_routers(application, options.router)) {
    followers.emplace_back(application, router, make_query(options, UINT64_MAX)).open_stream({});
  }
  if (options.router.empty()) {
    RouterErrors unlisted;
    add_unlisted_neighbors(application, unlisted);
    print_unanswered_routers(unlisted);
  }
  application.get_client().run_until(
      [&] { return std::cout.fail() || std::ranges::all_of(followers, &EventFollower::has_failed); });
  if (application.get_options().is_json && !followers.empty() && followers.front().has_failed()) {
    print_line(format_json({{"error", encode_error(followers.front().get_error())}}));
  }
  return ExitStatus::kFailed;
}

}  // namespace

void add_events_command(Application& application) {
  const auto options = std::make_shared<EventOptions>();
  CLI::App& events = application.add_command(
      application.get_root(), "events", "List recent state changes", [&application, options] {
        return options->is_following ? follow_events(application, *options)
                                     : list_events(application, *options);
      });
  CLI::Option* router = events.add_option("ROUTER", options->router, "Default: every router");
  events.add_option("--after", options->after, "Only the events after this number")
      ->needs(router)
      ->type_name("N");
  const auto kind_names = get_enum_names(EventKind{});
  events.add_option("--kind", options->kinds, "Default: all but ledger and forwarding")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(std::vector<std::string>(kind_names.begin(), kind_names.end())));
  events.add_flag("--follow", options->is_following, "Print new events as they happen, one a line");
}

}  // namespace pomona

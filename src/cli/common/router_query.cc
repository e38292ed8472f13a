#include "cli/common/router_query.h"

#include <fmt/args.h>

#include <set>

namespace pomona {

// A lost machine has hundreds of routers, whose errors would scroll the command's output out of view.
void print_unanswered_routers(const RouterErrors& unanswered) {
  constexpr std::size_t kMaxPrintedCount = 10;
  std::size_t printed_count = 0;
  for (const auto& [router, error] : unanswered) {
    if (printed_count++ == kMaxPrintedCount) {
      print_error_line(fmt::format("pomona: incomplete without {} more routers, which --json lists",
                                   unanswered.size() - kMaxPrintedCount));
      return;
    }
    print_error_line(
        escape_for_terminal(fmt::format("pomona: incomplete without {}: {}", router, error.message)));
  }
}

std::vector<std::string> select_routers(Application& application, const std::string& name) {
  const std::vector<std::string>& routers = application.get_client().get_router_names();
  if (name.empty()) {
    return routers;
  }
  if (std::ranges::find(routers, name) == routers.end()) {
    throw CliError(ExitStatus::kUsage, fmt::format("the inventory has no router \"{}\"", name));
  }
  return {name};
}

void add_unlisted_router(RouterErrors& unanswered, const std::string& router) {
  unanswered.try_emplace(router, CommandError{ErrorCode::kUnavailable, "it is not in the inventory"});
}

LinksByRouter query_network_links(Application& application, RouterErrors& unanswered,
                                  bool includes_reservations) {
  LinksByRouter links = query_routers(application, select_routers(application),
                                      make_links_call(includes_reservations), unanswered);
  for (const auto& [router, own_links] : links) {
    for (const LinkView& link : own_links) {
      if (!links.contains(link.neighbor)) {
        add_unlisted_router(unanswered, link.neighbor);
      }
    }
  }
  return links;
}

void add_unlisted_neighbors(Application& application, RouterErrors& unanswered) {
  if (!application.get_options().api_url.empty()) {
    return;
  }
  std::vector<std::string> routers = select_routers(application);
  const std::set<std::string> listed_routers(routers.begin(), routers.end());
  std::erase_if(routers, [&](const std::string& router) {
    const auto error = unanswered.find(router);
    return error != unanswered.end() && error->second.code != ErrorCode::kNotReady;
  });
  // An overloaded router postpones this call, but still answers those of `status` and `events`.
  auto call = make_links_call(false);
  call.request.honors_retry_after = false;
  for (const auto& links : application.get_client().call_routers(routers, call)) {
    for (const LinkView& link : links.value_or(std::vector<LinkView>())) {
      if (!listed_routers.contains(link.neighbor)) {
        add_unlisted_router(unanswered, link.neighbor);
      }
    }
  }
}

std::vector<std::string> list_answering_routers(const LinksByRouter& links) {
  std::vector<std::string> routers(links.size());
  std::ranges::transform(links, routers.begin(), &LinksByRouter::value_type::first);
  return routers;
}

void prefer_responsive_router(Application& application, std::vector<std::string>& routers) {
  struct PingResults {
    std::optional<std::size_t> first_index;
    std::size_t failure_count = 0;
  };
  const auto results = std::make_shared<PingResults>();  // The slower pings outlive this call.
  for (std::size_t index = 0; index < routers.size(); ++index) {
    application.get_client().open_connection(routers[index], [results, index](const ApiResult<Done>& result) {
      if (result) {
        results->first_index = results->first_index.value_or(index);
      } else {
        ++results->failure_count;
      }
    });
  }
  application.get_client().run_until(
      [&] { return results->first_index || results->failure_count == routers.size(); });
  if (const std::optional<std::size_t> index = results->first_index) {
    std::swap(routers.front(), routers[*index]);
  } else {
    routers.clear();
  }
}

Reply submit_command(Application& application, const std::string& router, const Command& command) {
  return application.get_client().call_router(router, make_command_call(command));
}

Json encode_unanswered_routers(const RouterErrors& unanswered) {
  Json errors = Json::array();
  for (const auto& [router, error] : unanswered) {
    errors.push_back({{"router", router}, {"error", encode_error(error)}});
  }
  return errors;
}

ExitStatus print_answers(const Application& application, Json document, const RouterErrors& unanswered,
                         const std::function<void(const Json&)>& print_text) {
  document["unanswered"] = encode_unanswered_routers(unanswered);
  print_document(application.get_options().is_json, document, [&](const Json& /*document*/) {
    print_text(document);
    print_unanswered_routers(unanswered);
  });
  return unanswered.empty() ? ExitStatus::kDone : ExitStatus::kFailed;
}

ExitStatus print_result(const Application& application, const Json& result, std::string_view sentence) {
  print_document(application.get_options().is_json, result, [&](const Json& /*document*/) {
    fmt::dynamic_format_arg_store<fmt::format_context> fields;
    for (const auto& [key, value] : result.items()) {
      fields.push_back(fmt::arg(key.c_str(), format_field(key, value)));
    }
    print_line(fmt::vformat(sentence, fields));
  });
  return ExitStatus::kDone;
}

}  // namespace pomona

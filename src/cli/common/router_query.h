// Commands that ask many routers. Their output names the routers that did not answer, and is then incomplete.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "cli/common/application.h"
#include "cli/common/link_selection.h"
#include "cli/common/output.h"

namespace pomona {

// By router name.
using RouterErrors = std::map<std::string, CommandError>;

// Returns all routers if `name` is empty, and otherwise that router, which must be in the inventory.
std::vector<std::string> select_routers(Application& application, const std::string& name = {});

// Returns the results of `call` by router name, and adds the failures to `unanswered`.
template <typename Value>
std::map<std::string, Value> query_routers(Application& application, const std::vector<std::string>& routers,
                                           const ApiCall<Value>& call, RouterErrors& unanswered) {
  std::vector<ApiResult<Value>> results = application.get_client().call_routers(routers, call);
  std::map<std::string, Value> values;
  for (std::size_t index = 0; index < routers.size(); ++index) {
    if (results[index]) {
      values.emplace(routers[index], std::move(*results[index]));
    } else {
      unanswered.emplace(routers[index], std::move(results[index].error()));
    }
  }
  return values;
}

// Records that the inventory lacks `router`, unless it already has an error.
void add_unlisted_router(RouterErrors& unanswered, const std::string& router);

// Returns the links of all routers. `unanswered` also gets each neighbor that the inventory lacks, so it
// stays empty only if the whole network was read.
LinksByRouter query_network_links(Application& application, RouterErrors& unanswered,
                                  bool includes_reservations = false);

// For a command that has asked every router for something else: adds each neighbor that the inventory lacks
// to `unanswered`. With --api the command concerns one router, so nothing is added.
void add_unlisted_neighbors(Application& application, RouterErrors& unanswered);

// Returns the routers that have an entry in `links`. Asking the others again would cost another timeout.
std::vector<std::string> list_answering_routers(const LinksByRouter& links);

// Pings `routers` at once, and moves the first that answers to the front. Empties the list if none does.
void prefer_responsive_router(Application& application, std::vector<std::string>& routers);

// Asks the router `name`, or if that is empty, the first router that answers. Returns it and its result.
template <typename Value>
std::pair<std::string, Value> query_one_router(Application& application, const std::string& name,
                                               const ApiCall<Value>& call) {
  CommandError error{.message = "the inventory has no routers"};
  for (std::vector<std::string> routers = select_routers(application, name); !routers.empty();) {
    const std::string router = routers.front();
    ApiResult<Value> result = application.get_client().call_router(router, call);
    if (result) {
      return {router, std::move(*result)};
    }
    error = std::move(result.error());
    routers.erase(routers.begin());
    if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded) {
      prefer_responsive_router(application, routers);
    }
  }
  throw CliError(std::move(error));
}

Reply submit_command(Application& application, const std::string& router, const Command& command);

void print_unanswered_routers(const RouterErrors& unanswered);
Json encode_unanswered_routers(const RouterErrors& unanswered);

// Prints `document` with the added field "unanswered", which text output sends to standard error. Returns
// kFailed if a router did not answer.
ExitStatus print_answers(const Application& application, Json document, const RouterErrors& unanswered,
                         const std::function<void(const Json&)>& print_text);

// Prints the object `result` as JSON, or `sentence` with each {key} replaced by that field. Returns kDone.
ExitStatus print_result(const Application& application, const Json& result, std::string_view sentence);

}  // namespace pomona

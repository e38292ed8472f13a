#include "core/restoration/inventory_reporter.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

std::vector<AdvertisedLink> make_links_in_all_srlgs(const std::string& neighbor) {
  AdvertisedLink link{{.neighbor = neighbor, .capacity_mbps = 1000, .delay = Duration(1000)}, 1};
  while (link.settings.srlgs.size() < kMaxLinkGroupCount) {
    link.settings.srlgs.push_back(fmt::format("conduit{}", link.settings.srlgs.size()));
  }
  std::vector<AdvertisedLink> links;
  while (links.size() < kMaxLinkCount) {
    link.settings.name = fmt::format("link{}", links.size());
    links.push_back(link);
  }
  return links;
}

TEST(InventoryReporterTest, CheckOfManyLinksAndSrlgsKeepsTheWorkBudget) {
  const RouterSettings settings{.name = "a"};
  Context context;
  Graph graph;
  graph.set_router("a", make_links_in_all_srlgs("b"));
  graph.set_router("b", make_links_in_all_srlgs("a"));
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  const HopTable hops;
  InventoryReporter reporter{context, ted, hops};

  reporter.schedule_check();
  std::size_t slice_count = 0;
  for (; reporter.get_next_deadline() != kNever; ++slice_count) {
    context.now.monotonic = reporter.get_next_deadline();
    context.budget.begin_slice();
    reporter.run_due_work();
    ASSERT_LE(context.budget.get_spent_units(), 3 * WorkBudget::kSliceUnits);
  }

  // Each link takes 65,000 visits of an edge.
  EXPECT_GE(slice_count, kMaxLinkCount / 2);
}

}  // namespace
}  // namespace pomona

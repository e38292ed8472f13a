#include "core/ledger/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pomona {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class LedgerTest : public ::testing::Test {
 protected:
  LedgerTest() { configure_link(400'000, 400'000); }

  void configure_link(Mbps capacity_mbps, Mbps reservable_mbps) {
    const LinkSettings settings{
        .name = "a_b", .capacity_mbps = capacity_mbps, .reservable_mbps = reservable_mbps};
    ledger.configure({&settings, 1});
  }

  static LspId make_lsp(std::string_view name, std::uint64_t lsp_id = 1) {
    return {make_tunnel_id(make_router_id("a"), name), lsp_id};
  }

  tl::expected<Admission, ReasonCode> reserve(std::string_view name, Mbps bandwidth_mbps,
                                              Priority priority = 7,
                                              ReserveMode mode = ReserveMode::kUnreservedOnly,
                                              std::uint64_t lsp_id = 1) {
    return ledger.reserve(link_id, {make_lsp(name, lsp_id), "a", name, bandwidth_mbps, priority, mode});
  }

  void release(std::string_view name, std::uint64_t lsp_id = 1) {
    ledger.release(link_id, make_lsp(name, lsp_id));
  }

  [[nodiscard]] std::vector<std::string> get_victim_names(std::string_view claimant) const {
    std::vector<std::string> names;
    for (const Victim& victim : get_link().get_victims(make_lsp(claimant))) {
      names.push_back(victim.name.name);
    }
    return names;
  }

  [[nodiscard]] const LinkLedger& get_link() const { return ledger.get_link(link_id); }

  const tl::expected<Admission, ReasonCode> insufficient = tl::unexpected(ReasonCode::kInsufficientBandwidth);
  const LinkId link_id = make_link_id("a_b");
  Context context;
  Ledger ledger{context};
};

TEST_F(LedgerTest, FillsALinkExactlyAndRefusesOneMoreUnit) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(reserve("t" + std::to_string(index), 20'000), Admission::kReserved);
  }
  EXPECT_EQ(get_link().get_free_mbps(), 0);
  EXPECT_EQ(reserve("extra", 1), insufficient);
  EXPECT_EQ(get_link().get_reserved_mbps(), 400'000);
}

TEST_F(LedgerTest, SumsBeyond32BitsDoNotWrap) {
  configure_link(kMaxMbps, kMaxMbps);
  ASSERT_EQ(reserve("first", kMaxMbps), Admission::kReserved);
  ledger.set_load(link_id, kMaxMbps, kMaxMbps);
  EXPECT_EQ(reserve("second", kMaxMbps), insufficient);
  EXPECT_EQ(get_link().get_excess_mbps(), kMaxMbps);
}

TEST_F(LedgerTest, MakeBeforeBreakCountsOnceOnAFullLink) {
  ASSERT_EQ(reserve("t", 400'000), Admission::kReserved);
  EXPECT_EQ(reserve("t", 400'000, 7, ReserveMode::kUnreservedOnly, 2), Admission::kReserved);
  release("t", 1);
  EXPECT_EQ(get_link().get_reserved_mbps(), 400'000);
  release("t", 1);
  EXPECT_EQ(get_link().get_reserved_mbps(), 400'000);
  release("t", 2);
  EXPECT_EQ(get_link().get_reserved_mbps(), 0);
}

TEST_F(LedgerTest, FailedResizeKeepsTheOldReservation) {
  ASSERT_TRUE(reserve("t", 100'000) && reserve("other", 200'000));
  EXPECT_EQ(reserve("t", 200'001, 7, ReserveMode::kUnreservedOnly, 2), insufficient);
  ASSERT_TRUE(reserve("t", 200'000, 7, ReserveMode::kUnreservedOnly, 3));
  release("t", 3);
  EXPECT_EQ(get_link().get_share_mbps(make_lsp("t").tunnel), 100'000);
  EXPECT_EQ(get_link().get_view().peak_reserved_mbps, 400'000);
}

TEST_F(LedgerTest, ReportsEachChangeOfAShareOnce) {
  ASSERT_TRUE(reserve("t", 100) && reserve("t", 50, 7, ReserveMode::kUnreservedOnly, 2));
  release("t", 1);
  release("t", 2);
  std::vector<Mbps> shares_mbps;
  shares_mbps.reserve(context.output.events.size());
  for (const Event& event : context.output.events) {
    shares_mbps.push_back(std::get<LedgerEvent>(event).bandwidth_mbps);
  }
  EXPECT_THAT(shares_mbps, ElementsAre(100, 50, 0));
  EXPECT_THAT(ledger.take_changed_links(), ElementsAre(link_id));
  EXPECT_THAT(ledger.take_changed_links(), IsEmpty());
}

TEST_F(LedgerTest, ReportsTheBandwidthThatAClaimHolds) {
  const auto get_claimed_mbps = [&] {
    return std::get<LedgerEvent>(context.output.events.back()).claimed_mbps;
  };
  configure_link(1000, 1000);
  ASSERT_TRUE(reserve("victim", 700));
  ASSERT_EQ(reserve("claimant", 900, 0, ReserveMode::kPreempt), Admission::kClaimed);
  EXPECT_EQ(get_claimed_mbps(), 200);
  release("claimant", 1);
  EXPECT_EQ(get_claimed_mbps(), 0);
  ASSERT_EQ(reserve("claimant", 900, 0, ReserveMode::kPreempt), Admission::kClaimed);
  release("victim", 1);
  EXPECT_EQ(get_claimed_mbps(), 0);
  EXPECT_EQ(get_link().get_reserved_mbps(), 900);
}

TEST_F(LedgerTest, RefusesARepeatedLspACollidingNameAndAnUnknownLink) {
  ASSERT_TRUE(reserve("t", 100));
  EXPECT_EQ(reserve("t", 100), insufficient);
  EXPECT_EQ(ledger.reserve(link_id, {make_lsp("t", 2), "a", "colliding", 100}), insufficient);
  EXPECT_EQ(ledger.reserve(make_link_id("x"), {make_lsp("u"), "a", "u", 1}).error(), ReasonCode::kLinkDown);
}

TEST_F(LedgerTest, AdmitsAnOptionalMoveOnlyBelowTheThresholdOrWithoutGrowth) {
  configure_link(1000, 900);
  ledger.set_load(link_id, 500, 550);
  EXPECT_EQ(reserve("t", 401, 7, ReserveMode::kUncongestedOnly).error(), ReasonCode::kCongested);
  EXPECT_EQ(reserve("t", 400, 7, ReserveMode::kUncongestedOnly), Admission::kReserved);
  ledger.set_load(link_id, 900, 900);
  EXPECT_EQ(get_link().get_excess_mbps(), 350);
  EXPECT_EQ(reserve("t", 400, 7, ReserveMode::kUncongestedOnly, 2), Admission::kReserved);
}

TEST_F(LedgerTest, AdvertisesUnreservedBandwidthByPriority) {
  configure_link(1000, 1000);
  ASSERT_TRUE(reserve("gold", 100, 0) && reserve("silver", 200, 3) && reserve("bronze", 400, 7));
  EXPECT_THAT(get_link().get_unreserved(), ElementsAre(900, 900, 900, 700, 700, 700, 700, 300));
  const std::vector<ReservationView> reservations = get_link().list_reservations();
  ASSERT_EQ(reservations.size(), 3U);
  EXPECT_EQ(get_link().count_reservations(), 3U);
  EXPECT_EQ(reservations.front().tunnel.name, "bronze");
}

TEST_F(LedgerTest, GrantsAClaimWhenItsLastVictimIsReleased) {
  configure_link(1000, 1000);
  ASSERT_TRUE(reserve("first", 500) && reserve("second", 400));
  ASSERT_EQ(reserve("claimant", 950, 0, ReserveMode::kPreempt), Admission::kClaimed);
  EXPECT_THAT(get_victim_names("claimant"), ElementsAre("first", "second"));
  EXPECT_EQ(get_link().get_reserved_mbps(), 900);

  release("first");
  EXPECT_THAT(ledger.take_granted_claims(), IsEmpty());
  EXPECT_EQ(reserve("opportunist", 51), insufficient);
  release("second");
  EXPECT_THAT(ledger.take_granted_claims(), ElementsAre(GrantedClaim{link_id, make_lsp("claimant")}));
  EXPECT_EQ(get_link().get_reserved_mbps(), 950);
}

TEST_F(LedgerTest, VictimsAndClaimantsGetNoNewLspUntilTheClaimEnds) {
  configure_link(1000, 1000);
  ASSERT_TRUE(reserve("victim", 1000));
  ASSERT_EQ(reserve("claimant", 10, 3, ReserveMode::kPreempt), Admission::kClaimed);
  EXPECT_EQ(reserve("victim", 10, 7, ReserveMode::kUnreservedOnly, 2), insufficient);
  EXPECT_EQ(reserve("claimant", 10, 3, ReserveMode::kPreempt, 2), insufficient);
  EXPECT_EQ(reserve("rival", 10, 0, ReserveMode::kPreempt), insufficient);

  release("claimant");
  EXPECT_EQ(get_link().get_reserved_mbps(), 1000);
  EXPECT_EQ(reserve("victim", 10, 7, ReserveMode::kUnreservedOnly, 2), Admission::kReserved);
}

TEST_F(LedgerTest, PreemptsTheLowestAndFewestTunnelsAndNoEqualPriority) {
  configure_link(1000, 1000);
  ASSERT_TRUE(reserve("mid", 400, 4) && reserve("large", 300) && reserve("medium", 200) &&
              reserve("small", 100));
  EXPECT_EQ(reserve("equal", 601, 4, ReserveMode::kPreempt), insufficient);
  ASSERT_TRUE(reserve("one", 150, 0, ReserveMode::kPreempt));
  EXPECT_THAT(get_victim_names("one"), ElementsAre("medium"));
  release("one");
  ASSERT_TRUE(reserve("two", 400, 0, ReserveMode::kPreempt));
  EXPECT_THAT(get_victim_names("two"), ElementsAre("large", "small"));
  release("two");
  ASSERT_TRUE(reserve("three", 700, 0, ReserveMode::kPreempt));
  EXPECT_THAT(get_victim_names("three"), ElementsAre("mid", "large"));
}

TEST_F(LedgerTest, AdmissionLimitStopsGrowthAndALowerLimitResetsThePeak) {
  ASSERT_TRUE(reserve("stays", 100) && reserve("leaves", 900));
  ledger.set_admission_limit(link_id, 500);
  EXPECT_EQ(reserve("new", 1, 0, ReserveMode::kPreempt), insufficient);
  EXPECT_EQ(reserve("stays", 100, 7, ReserveMode::kUnreservedOnly, 2), Admission::kReserved);
  release("leaves");
  configure_link(500, 500);
  EXPECT_EQ(get_link().get_view().peak_reserved_mbps, 100);
  EXPECT_EQ(get_link().get_free_mbps(), 400);
}

using LedgerDeathTest = LedgerTest;

TEST_F(LedgerDeathTest, AbortsOnSettingsThatWouldOverbook) {
  ASSERT_TRUE(reserve("t", 1000));
  EXPECT_DEATH(configure_link(999, 999), "1000 Mbit/s committed");
  EXPECT_DEATH(ledger.configure({}), "removed link a_b");
}

TEST_F(LedgerTest, GrantsEachOfManyClaimsWhenItsOwnVictimLeaves) {
  constexpr int kClaimCount = 20'000;
  for (int index = 0; index < 2 * kClaimCount; ++index) {
    ASSERT_EQ(reserve("low" + std::to_string(index), 10), Admission::kReserved);
  }
  for (int index = 0; index < kClaimCount; ++index) {
    ASSERT_EQ(reserve("high" + std::to_string(index), 10, 0, ReserveMode::kPreempt), Admission::kClaimed);
  }
  for (int index = 0; index < kClaimCount; ++index) {
    release(get_victim_names("high" + std::to_string(index)).at(0));
  }
  EXPECT_EQ(ledger.take_granted_claims().size(), kClaimCount);
  EXPECT_EQ(get_link().get_committed_mbps(), 400'000);
}

TEST_F(LedgerTest, RefusesAClaimWithTooManyVictimsAndChangesNothing) {
  constexpr auto kReservableMbps = static_cast<Mbps>(kMaxVictimCount) + 1;
  configure_link(kReservableMbps, kReservableMbps);
  for (int index = 0; index < kReservableMbps; ++index) {
    ASSERT_EQ(reserve("low" + std::to_string(index), 1), Admission::kReserved);
  }
  EXPECT_EQ(reserve("high", kReservableMbps, 0, ReserveMode::kPreempt), insufficient);
  EXPECT_EQ(reserve("high", kReservableMbps - 1, 0, ReserveMode::kPreempt), Admission::kClaimed);
}

}  // namespace
}  // namespace pomona

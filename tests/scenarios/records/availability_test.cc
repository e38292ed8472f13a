// The reports of a real outage file, against what the simulator's tunnels did.
#include <fmt/core.h>

#include <random>

#include "core/model/evidence_limits.h"
#include "core/tunnels/change_query.h"
#include "daemon/outages/outage_reader.h"
#include "daemon/outages/outage_store.h"
#include "scenario.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

constexpr Duration kSampleInterval = 50ms;
constexpr Duration kTolerance = 200ms;
constexpr std::array kTunnelNames{"t0", "t1", "t2"};

// A run of samples of one tunnel that agree.
struct TrueInterval {
  // kUnseen: the head-end answers no read yet, or a silent cut has ended before a router could notice it.
  enum class State : std::uint8_t { kAbsent, kUp, kDown, kCrashed, kUnseen };

  State state = State::kAbsent;
  std::string customer;
  UnixInterval time;
};

using State = TrueInterval::State;

class Availability : public Scenario, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_network({{"ab"}, {"bd"}, {.name = "ac", .metric = 20}, {.name = "cd", .metric = 20}, {"bc"}});
    open_store();
    std::ranges::for_each(kTunnelNames, std::bind_front(&Availability::change_tunnel, this));
    sample_tunnels(3s);
  }

  void inject_random_fault() {
    const std::string link = std::array{"ab", "bd", "ac", "cd"}[random_() % 4];
    const Duration step = std::array<Duration, 4>{-720h, -20s, 20s, 720h}[random_() % 4];
    switch (random_() % 8) {
      case 0:
        change_tunnel(kTunnelNames[random_() % kTunnelNames.size()]);
        break;
      case 1:
        cut_links({link});
        break;
      case 2:
        cut_links({"bd", "cd"});
        break;
      case 3:
        if (!std::exchange(is_clock_wrong_, true)) {
          step_clock(step);
        }
        break;
      case 4:
        // The records of a boot whose clock is never corrected keep its error.
        if (!is_clock_wrong_) {
          crash_head_end([] {});
        }
        break;
      case 5:
        if (!std::exchange(is_clock_wrong_, true)) {
          crash_head_end([&] { step_clock(step); });
        }
        break;
      case 6:
        // The file lacks the step and the change. The next boot has the right time.
        if (!is_clock_wrong_ && writes_with_wrong_clock()) {
          step_clock(step);
          change_tunnel(kTunnelNames[random_() % kTunnelNames.size()]);
          crash_head_end([&] { step_clock(-step); });
        }
        break;
      default:
        if (!is_clock_wrong_ && !writes_with_wrong_clock() && random_() % 4 == 0) {
          lose_file();
        }
    }
    sample_tunnels(Duration(random_() % 4'000'000));
  }

  void end_faults() {
    // A loss of packets that no router notices is not recorded.
    for (auto& [name, intervals] : truth_) {
      if (TrueInterval& last = intervals.back();
          last.state == State::kDown && last.time.end - last.time.start < Timers().hold_time) {
        const QueryResult<TunnelView> tunnel = find_tunnel("a/" + name);
        const bool is_unnoticed =
            tunnel && tunnel->is_up &&
            std::ranges::all_of(tunnel->path, [&](const std::string& link) { return get_link(link).is_up; });
        last.state = is_unnoticed ? State::kUnseen : last.state;
      }
    }
    std::ranges::for_each(std::exchange(cut_links_, {}),
                          [this](const std::string& link) { repair_link(link); });
    step_clock(-clock_error_);
    is_clock_wrong_ = false;
    sample_tunnels(8s);
  }

  // The tunnel exists for 3 s, in which the clock steps back. Then the file is lost.
  Duration measure_service_across_step_and_lost_file() {
    add_tunnel("a/brief", {.tail_end = "d", .bandwidth_mbps = 100});
    step_clock(-5s);
    sample_tunnels(3s);
    EXPECT_EQ(get_outcome(delete_tunnel("a/brief")), "ok");
    sample_tunnels(10s);
    lose_file();
    return read_view("brief", "", {UnixTime(), UnixTime::max()}).service_time;
  }

  // Returns the unknown time of the last hour, before and after the loss of the file.
  std::array<Duration, 2> measure_past_of_restored_tunnel() {
    const UnixTime now = get_simulator().get_time();
    EXPECT_TRUE(run_command("a", PutTunnel{.name = "old", .spec = {"d", 100}, .restore = RestoreOptions()}));
    write_pass();
    const Duration first_time = read_view("old", "", {now - 1h, now}).unknown_time;
    lose_file();
    return {first_time, read_view("old", "", {now - 1h, now}).unknown_time};
  }

  void compare_reports() {
    write_pass();
    Duration up_time{};
    Duration reported_up_time{};
    for (const auto& [name, intervals] : truth_) {
      for (const auto& [state, customer, time] : intervals) {
        SCOPED_TRACE(fmt::format("{} of {} in state {} from {} us to {} us", name, customer,
                                 static_cast<int>(state), to_unix_us(time.start), to_unix_us(time.end)));
        const AvailabilityView view = read_view(name, customer, time);
        const Duration reported_up = view.service_time - view.downtime - view.unknown_time;
        EXPECT_LE(
            std::chrono::abs(view.service_time - (state == State::kAbsent ? 0s : time.end - time.start)),
            kTolerance);
        if (state == State::kDown || state == State::kCrashed) {
          EXPECT_LE(reported_up, kTolerance);
        } else if (state == State::kUp) {
          EXPECT_LE(view.downtime, kTolerance);
          up_time += time.start > file_start_ ? time.end - time.start : 0s;
          reported_up_time += time.start > file_start_ ? reported_up : 0s;
        }
      }
    }
    EXPECT_GE(reported_up_time, up_time * 0.7);
  }

 private:
  // The other seeds lose the file. Without it, nothing tells which of two clocks was right.
  static bool writes_with_wrong_clock() { return GetParam() % 2 == 1; }

  // Each start in the simulator is a new boot.
  void open_store() {
    store_.emplace(directory_.get_path(), ++clock_id_);
    get_simulator().post_input("a", [id = clock_id_](Router& router) { router.set_clock_id(id); });
  }

  AvailabilityView read_view(const std::string& name, const std::string& customer, UnixInterval time) {
    const auto views =
        read_availability({directory_.get_path(), "a", last_pass_wall_, OutageLimits().max_age},
                          {.from = time.start, .to = time.end, .name = name, .customer = customer})
            .value()
            .tunnels;
    return views.empty() ? AvailabilityView() : views.front();
  }

  // Creates or deletes it, or gives it another customer.
  void change_tunnel(const std::string& name) {
    if (!cut_links_.empty() || !get_status("a").is_ready || (is_clock_wrong_ && !writes_with_wrong_clock())) {
      return;  // The write could be refused.
    }
    std::string& customer = customers_[name];
    if (!customer.empty() && random_() % 2 == 0) {
      customer.clear();
      EXPECT_EQ(get_outcome(delete_tunnel("a/" + name)), "ok");
    } else {
      customer = fmt::format("customer {}", random_() % 3);
      add_tunnel("a/" + name, {.tail_end = "d", .bandwidth_mbps = 100, .customer = customer});
    }
  }

  void cut_links(const LinkNames& links) {
    for (const std::string& link : links) {
      if (cut_links_.insert(link).second) {
        const bool is_silent = random_() % 2 != 0;
        cut_link(link, is_silent ? CutMode::kSilent : CutMode::kSignal);
        detection_deadlines_[link] = get_simulator().get_time() + (is_silent ? kMaxEvidenceAge : 0s);
      }
    }
  }

  void step_clock(Duration step) {
    get_network().jump_wall_clock("a", step);
    clock_error_ += step;
  }

  void crash_head_end(const std::function<void()>& change_machine) {
    apply_action(KillRouterAction{"a"});
    store_.reset();
    sample_tunnels(1s + Duration(random_() % 30'000'000));
    change_machine();
    file_start_ = exists(directory_.get_path() / kOutageFileName) ? file_start_ : get_simulator().get_time();
    apply_action(StartRouterAction{"a"});
    open_store();
    while (!write_pass()) {
      sample_tunnels(kSampleInterval);
    }
  }

  void lose_file() {
    crash_head_end([&] { std::filesystem::remove(directory_.get_path() / kOutageFileName); });
  }

  // As RecordService does. Returns whether the head-end was ready.
  bool write_pass() {
    std::optional<bool> is_written;
    get_simulator().post_input("a", [&](Router& router) {
      while (!is_written) {
        auto batch = router.take_outage_batch(false);
        if (!batch) {
          is_written = false;
          return;
        }
        if (batch->session) {
          add_saved_changes(*batch, router.get_change_segments().value());
        }
        EXPECT_TRUE(store_->write_batch(*batch, {}));
        last_pass_wall_ = batch->now.wall;
        is_written = batch->recorded_until ? std::optional(true) : std::nullopt;
      }
    });
    for (int count = 0; count < 1000 && !is_written; ++count) {
      run_for(1ms);
    }
    EXPECT_TRUE(is_written.has_value());
    next_pass_time_ = get_simulator().get_time() + 2500ms;
    return is_written.value_or(false);
  }

  bool is_end_due() {
    get_simulator().post_input(
        "a", [this](Router& router) { has_unstored_end_ = router.get_outage_end_deadline() != kNever; });
    return std::exchange(has_unstored_end_, false);
  }

  State read_state(const std::string& name) {
    if (customers_[name].empty() || !store_) {
      return customers_[name].empty() ? State::kAbsent : State::kCrashed;
    }
    const QueryResult<TunnelView> tunnel = find_tunnel("a/" + name);
    if (!tunnel) {
      return State::kUnseen;
    }
    const bool is_cut =
        std::ranges::any_of(tunnel->path, [&](const std::string& link) { return cut_links_.contains(link); });
    if (!tunnel->is_up || is_cut) {
      return State::kDown;
    }
    const auto may_still_fail = [&](const std::string& link) {
      return get_simulator().get_time() < detection_deadlines_[link];
    };
    return std::ranges::any_of(tunnel->path, may_still_fail) ? State::kUnseen : State::kUp;
  }

  void sample_tunnels(Duration duration) {
    for (const UnixTime end = get_simulator().get_time() + duration; get_simulator().get_time() < end;
         run_for(kSampleInterval)) {
      for (const std::string name : kTunnelNames) {
        const State state = read_state(name);
        const UnixTime now = get_simulator().get_time();
        std::vector<TrueInterval>& intervals = truth_[name];
        if (intervals.empty() || intervals.back().state != state ||
            intervals.back().customer != customers_[name]) {
          intervals.push_back({state, customers_[name], {now, now}});
        }
        intervals.back().time.end = now;
      }
      if (store_ && (get_simulator().get_time() >= next_pass_time_ || is_end_due())) {
        write_pass();
      }
    }
  }

  std::mt19937 random_{static_cast<std::mt19937::result_type>(GetParam())};
  TemporaryDirectory directory_;
  std::optional<OutageStore> store_;  // While the head-end runs.
  std::uint64_t clock_id_ = 0;
  Duration clock_error_{};
  bool is_clock_wrong_ = false;
  bool has_unstored_end_ = false;
  UnixTime next_pass_time_;
  UnixTime last_pass_wall_;
  UnixTime file_start_;
  std::set<std::string> cut_links_;
  std::map<std::string, UnixTime> detection_deadlines_;  // By link, of its last cut.
  std::map<std::string, std::string> customers_;         // By name. Empty for a deleted tunnel.
  std::map<std::string, std::vector<TrueInterval>> truth_;
};

TEST_P(Availability, AgreesWithTheSimulatorUnderRandomFaults) {
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 3; ++count) {
      inject_random_fault();
    }
    end_faults();
  }
  compare_reports();
  run_for(30min);  // Tunnels move until the last unstable link has become stable.
}

TEST_P(Availability, LostFileAndClockStepChangeNoServiceTime) {
  EXPECT_LE(std::chrono::abs(measure_service_across_step_and_lost_file() - 3s), kTolerance);
}

TEST_P(Availability, PastOfATunnelFromTheBackupOfAnotherNetworkIsUnknown) {
  EXPECT_THAT(measure_past_of_restored_tunnel(), testing::Each(1h));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Availability, testing::Range(1, 9));

using ChangeRecords = Scenario;

TEST_F(ChangeRecords, DrainThatIsRepeatedBeforeItsCommitIsRecordedOnce) {
  start_network(make_diamond());
  const SetDrain command{.drain = {DrainKind::kLink, "ab"}, .is_drained = true, .reason = "splicing"};
  submit_command("a", command);
  EXPECT_EQ(get_outcome(run_command("a", command)), "ok");

  std::size_t change_count = 0;
  get_simulator().post_input("a", [&](Router& router) {
    change_count = select_changes("a", router.get_change_segments().value(), {}).decode_segment(0).size();
  });
  run_for(1s);
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace pomona

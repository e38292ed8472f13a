// Runs LinkState LSPs in virtual time, joined by in-memory links that carry serialized frames.
#pragma once

#include <map>
#include <queue>

#include "core/link_state/link_state.h"

namespace pomona {

using namespace std::chrono_literals;

inline constexpr Mbps kTestCapacityMbps = 100'000;

// Router N is named "rN" and link N is named "lN".
class TestTopology {
 public:
  explicit TestTopology(int router_count);
  static TestTopology make_line(int router_count);
  static TestTopology make_ring(int router_count);
  // Routers on a torus, with four links each to nearby routers and delays of up to 3 ms.
  static TestTopology make_mesh(int column_count, int row_count);

  void add_link(int first_router, int second_router, Duration delay = 1ms);

  std::vector<RouterSettings> routers;
  int link_count = 0;
};

struct TestRouter {
  RouterSettings settings;
  StoredState disk;
  Duration clock_offset{};
  std::map<LinkId, LinkBandwidth> bandwidths;  // A link without an entry is empty.
  Context context;
  std::unique_ptr<LinkState> link_state;  // Null while the router is stopped.
  std::vector<AdjacencyChange> adjacency_changes;
  std::vector<AlarmEvent> alarms;
  bool is_paused = false;
  std::vector<std::function<void(LinkState&)>> inputs;
  TimePoint wakes_at = kNever;
  WorkUnits total_units = 0;
  WorkUnits max_slice_units = 0;
};

class TestNetwork {
 public:
  // Starts the routers at evenly spaced times within `start_spread`.
  explicit TestNetwork(const TestTopology& topology, Duration start_spread = {});

  void run_for(Duration duration);
  // Returns whether the routers converged within `timeout`.
  bool run_until_converged(Duration timeout);
  // Calls `input` in a slice of the router, now.
  void call_router(int router, std::function<void(LinkState&)> input);

  void start_router(int index);
  // Its neighbors see the connections close only if `is_signaled`.
  void stop_router(int index, bool is_signaled = true);
  void set_paused(int router, bool is_paused);
  void set_free_bandwidth(int router, LinkId link, Mbps free_mbps);

  // For each direction. 0 removes the limit.
  void set_link_rate(LinkId link, std::int64_t kbit_per_s) { links_.at(link).kbit_per_s = kbit_per_s; }
  void cut_link(LinkId link);
  // Drops everything that `router` sends on `link`, until repair_link.
  void silence_link(LinkId link, int router);
  void repair_link(LinkId link);

  [[nodiscard]] TestRouter& get_router(int router) { return routers_[router]; }
  [[nodiscard]] LinkState& get_link_state(int router) { return *routers_[router].link_state; }
  [[nodiscard]] StatusView get_status(int router);
  [[nodiscard]] std::uint64_t sum_counter(const std::string& name);
  // All running routers have the same database, every intact link is up, and no change waits.
  [[nodiscard]] bool is_converged();
  // Returns kNoEdge if `observer` does not know that direction.
  [[nodiscard]] EdgeIndex find_edge(int observer, int owner, LinkId link);
  [[nodiscard]] TimePoint get_time() const { return now_; }

  // Sees, and may change, each frame before it is sent.
  std::function<void(int router, LinkId link, wire::Frame& frame)> frame_hook;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t slice_count = 0;
  std::uint64_t unaccepted_payload_count = 0;  // Frames from an up end that a connected end did not accept.

 private:
  struct LinkEnd {
    int router = -1;
    bool is_connected = false;
    bool is_silenced = false;
    bool has_dropped = false;  // The stream has lost data, so it stays silent.
    TimePoint idle_at;         // When the last frame will have left.
  };

  struct Link {
    std::array<LinkEnd, 2> ends;
    Duration delay{};
    std::int64_t kbit_per_s = 0;
    bool is_cut = false;
    bool is_reconnect_scheduled = false;
    std::uint64_t connection = 0;
  };

  struct Task {
    TimePoint time;
    std::uint64_t order = 0;
    std::function<void()> run;

    bool operator<(const Task& other) const {
      return std::tie(other.time, other.order) < std::tie(time, order);
    }
  };

  void schedule_task(TimePoint time, std::function<void()> run);
  void schedule_slice(int router, TimePoint time);
  void queue_input(int router, std::function<void(LinkState&)> input);
  void run_slice(int index);
  void send_frame(int router, LinkId id);
  void transmit(int router, LinkId id, std::function<void(LinkEnd&)> deliver);
  void apply_output(int index);
  void close_end(int router, LinkId id, bool is_signaled);
  void report_close(LinkEnd& end, LinkId id);
  void connect_link(LinkId id);
  void schedule_reconnect(LinkId id);
  LinkEnd& get_end(int router, LinkId id);
  void set_clock(TestRouter& router) const;

  std::vector<TestRouter> routers_;
  std::map<LinkId, Link> links_;
  std::priority_queue<Task> tasks_;
  TimePoint now_{1h};
  std::uint64_t task_count_ = 0;
  wire::Frame frame_;
};

LinkId get_test_link(int index);

}  // namespace pomona

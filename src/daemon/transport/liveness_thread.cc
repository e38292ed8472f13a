#include "daemon/transport/liveness_thread.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "core/model/invariant.h"
#include "daemon/transport/clock.h"
#include "daemon/transport/framing.h"
#include "daemon/transport/time_slice.h"

namespace pomona {
namespace {

// More datagrams in one read could soon overflow the socket, so arrivals wake the thread for
// kPromptReadingTime.
constexpr std::size_t kMaxDeferredDatagramCount = 32;
// So do more bytes within half of a keepalive interval, since the parts of a long list arrive one by one.
constexpr std::uint64_t kMaxDeferredBytes = 64 << 10;
constexpr Duration kPromptReadingTime = std::chrono::seconds(1);
// After an invalid datagram, arrivals do not wake the thread for this long. So a flood cannot starve the
// loop.
constexpr Duration kFloodPause = std::chrono::milliseconds(5);

}  // namespace

// All that the thread allocates.
class LivenessThread::Worker {
 public:
  Worker(LivenessThread& owner, LivenessChannel& channel, int socket)
      : owner_(owner),
        agent_(channel),
        timer_(timerfd_create(kMonotonicClock, TFD_CLOEXEC)),
        descriptors_{{owner.thread_signal_.get(), POLLIN}, {timer_.get(), POLLIN}, {socket, POLLIN}} {
    POMONA_CHECK(timer_.is_open(), "timerfd_create: {}", format_system_error());
  }

  void run_thread(const std::stop_token& stop) {
    prctl(PR_SET_NAME, "liveness");
    setpriority(PRIO_PROCESS, gettid(), PRIO_MIN);       // It needs CAP_SYS_NICE or a raised RLIMIT_NICE.
    request_time_slice(std::chrono::microseconds(100));  // The shortest one goes first.
    // SIGSTOP is meant for the loop, which may wait for a core. A change of the mask lets this thread take
    // it.
    sigfillset(&wait_mask_);
    pthread_sigmask(SIG_SETMASK, &wait_mask_, nullptr);
    sigdelset(&wait_mask_, SIGURG);
    while (!stop.stop_requested()) {
      update_paths();
      read_datagrams();
      if (const TimePoint now = read_monotonic_clock(); agent_.update_deadline() <= now) {
        run_pass(now);
      }
      send_due_datagrams();
      for (std::size_t index = 0; index < kCounters.size(); ++index) {
        owner_.counts_[index].store(counters_.*kCounters[index], std::memory_order_relaxed);
      }
      wait_for_work();
    }
  }

 private:
  // One that waits for the emulated delay.
  struct HeldDatagram {
    TimePoint due_time;
    LivenessDatagram datagram;
  };

  void update_paths() {
    while (LivenessPath* const* path = owner_.new_paths_.pop_value()) {
      paths_.push_back(*path);
      if (std::ranges::count(descriptors_, (*path)->target.socket, &pollfd::fd) == 0) {
        descriptors_.push_back({(*path)->target.socket, POLLIN});
      }
    }
    for (LivenessPath* path : paths_) {
      while (const DatagramAddress* address = path->peer_addresses.pop_value()) {
        path->target.peer_address = *address;
      }
    }
    std::erase_if(paths_,
                  [](LivenessPath* path) { return path->is_closed && !path->is_released.exchange(true); });
  }

  [[nodiscard]] LivenessPath* find_path(LivenessSessionId session) const {
    const auto path = std::ranges::find(paths_, session, &LivenessPath::session);
    return path == paths_.end() ? nullptr : *path;
  }

  void read_datagrams() {
    const TimePoint now = read_monotonic_clock();
    std::erase_if(incoming_, [this, now](const HeldDatagram& held) {
      if (held.due_time <= now) {
        agent_.handle_datagram(held.datagram.session, held.datagram.bytes, held.due_time);
      }
      return held.due_time <= now;
    });
    for (const pollfd& socket : std::span(descriptors_).subspan(kFirstSocketIndex)) {
      const auto handle = [this](auto datagram, const auto& source, TimePoint read_time) {
        handle_datagram(datagram, source, read_time);
      };
      if (receive_datagrams(socket.fd, counters_, handle) > kMaxDeferredDatagramCount) {
        prompt_reading_end_ = now + kPromptReadingTime;
      }
    }
    if (counters_.bytes_received > interval_start_bytes_ + kMaxDeferredBytes) {
      prompt_reading_end_ = now + kPromptReadingTime;
    }
    if (now >= interval_end_) {
      interval_end_ = now + Timers{}.keepalive_interval / 2;
      interval_start_bytes_ = counters_.bytes_received;
    }
  }

  void handle_datagram(std::span<unsigned char> datagram, const DatagramAddress& source, TimePoint now) {
    const auto match =
        std::ranges::find_if(paths_, [id = DatagramOpener::read_connection_id(datagram)](const auto* path) {
          return path->opener.get_connection_id() == id;
        });
    if (match == paths_.end()) {
      ++counters_.datagrams_rejected;
      flood_pause_end_ = now + kFloodPause;
      return;
    }
    LivenessPath& path = **match;
    const std::uint64_t old_sequence = path.opener.get_highest_sequence();
    const auto content = path.opener.open_datagram(datagram);
    if (!path.is_dialed && path.address_selector.record_datagram(
                               source, path.opener.get_highest_sequence() > old_sequence, now)) {
      path.target.peer_address = source;
    }
    if (!content ||
        std::cmp_greater(content->due_time_us, (now + kMaxMarkedDelay).time_since_epoch().count())) {
      ++counters_.datagrams_rejected;
      flood_pause_end_ = now + kFloodPause;
      return;
    }
    ++counters_.frames_received;
    const TimePoint due_time = content->due_time_us == 0 ? now : TimePoint(Duration(content->due_time_us));
    if (due_time <= now) {
      agent_.handle_datagram(path.session, content->payload, due_time);
    } else {
      incoming_.push_back({due_time, {path.session, std::string(content->payload)}});
    }
  }

  void run_pass(TimePoint now) {
    LivenessOutput output = agent_.run_pass(now, owner_.monitor_.sample_state(now));
    for (LivenessDatagram& datagram : output.datagrams) {
      LivenessPath* path = find_path(datagram.session);
      if (path == nullptr || path->target.peer_address.length == 0) {
        continue;
      }
      ++counters_.frames_sent;
      ++counters_.datagrams_sent;
      const TimePoint due_time = now + path->emulated_delay.load();
      if (const double probability = path->emulated_loss_probability;
          probability > 0 && std::bernoulli_distribution(probability)(random_)) {
        continue;
      }
      if (path->is_local) {
        seal_datagram(*path, due_time, datagram.bytes);
      } else {
        outgoing_.push_back({due_time, std::move(datagram)});
      }
    }
    owner_.monitor_.set_loop_urgent(output.is_loop_urgent);
    if (output.wakes_loop) {
      eventfd_write(owner_.loop_signal_.get(), 1);
    }
  }

  void seal_datagram(LivenessPath& path, TimePoint due_time, std::string_view payload) {
    if (due_time < path.cut_time.load()) {
      const Duration marked_time = path.is_local ? due_time.time_since_epoch() : Duration{};
      batch_.seal_datagram(path.sealer, path.target,
                           {static_cast<std::uint64_t>(marked_time.count()), payload});
    }
  }

  void send_due_datagrams() {
    std::erase_if(outgoing_, [this, now = read_monotonic_clock()](const HeldDatagram& held) {
      if (LivenessPath* path = held.due_time <= now ? find_path(held.datagram.session) : nullptr) {
        seal_datagram(*path, held.due_time, held.datagram.bytes);
      }
      return held.due_time <= now;
    });
    batch_.send_datagrams(counters_);
  }

  // A datagram from this machine carries its arrival time, so it can wait for the next pass.
  void wait_for_work() {
    TimePoint deadline = agent_.update_deadline();
    for (const HeldDatagram& held : outgoing_) {
      deadline = std::min(deadline, held.due_time);
    }
    const TimePoint now = read_monotonic_clock();
    const bool is_deferred = deadline != kNever && now >= prompt_reading_end_ &&
                             std::ranges::all_of(paths_, &LivenessPath::is_local);
    const bool is_paused = !is_deferred && now < flood_pause_end_;
    deadline = is_paused ? std::min(deadline, flood_pause_end_) : deadline;
    set_timer(std::max(deadline, now));
    if (ppoll(descriptors_.data(), is_deferred || is_paused ? kFirstSocketIndex : descriptors_.size(),
              nullptr, &wait_mask_) > 0 &&
        descriptors_.front().revents != 0) {
      eventfd_t count = 0;
      eventfd_read(descriptors_.front().fd, &count);
    }
  }

  // The timeout of ppoll would not count the time for which the process is stopped.
  void set_timer(TimePoint time) {
    if (std::exchange(timer_time_, time) != time) {
      const itimerspec times{.it_value =
                                 time == kNever ? timespec{} : convert_to_timespec(time.time_since_epoch())};
      timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &times, nullptr);
    }
  }

  static constexpr std::size_t kFirstSocketIndex = 2;

  LivenessThread& owner_;
  LivenessAgent agent_;
  FileDescriptor timer_;
  TimePoint timer_time_ = kNever;
  std::vector<pollfd> descriptors_;  // The loop's signal, the timer, and then the sockets.
  std::vector<LivenessPath*> paths_;
  std::vector<HeldDatagram> outgoing_;  // To other machines.
  std::vector<HeldDatagram> incoming_;  // From this machine.
  DatagramBatch batch_;
  TransportCounters counters_;
  TimePoint prompt_reading_end_;
  TimePoint interval_end_;
  std::uint64_t interval_start_bytes_ = 0;
  TimePoint flood_pause_end_;
  std::minstd_rand random_{std::random_device()()};
  sigset_t wait_mask_{};
};

LivenessThread::LivenessThread(Poller& poller, LivenessChannel& channel, int socket)
    : thread_signal_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      loop_signal_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      loop_watch_(poller, loop_signal_.get(),
                  [this](std::uint32_t /*events*/) {
                    eventfd_t count = 0;
                    has_woken_loop_ |= eventfd_read(loop_signal_.get(), &count) == 0;
                  }),
      monitor_(poller) {
  POMONA_CHECK(thread_signal_.is_open() && loop_signal_.is_open(), "eventfd: {}", format_system_error());
  loop_watch_.set_events(EPOLLIN);
  thread_ = std::jthread([this, &channel, socket](const std::stop_token& stop) {
    Worker(*this, channel, socket).run_thread(stop);
  });
}

LivenessThread::~LivenessThread() {
  thread_.request_stop();
  wake_thread();
}

void LivenessThread::add_path(std::shared_ptr<LivenessPath> path) {
  std::erase_if(paths_, [](const auto& old_path) { return old_path->is_released.load(); });
  new_paths_.push_value(paths_.emplace_back(std::move(path)).get());
}

void LivenessThread::wake_thread() const {
  eventfd_write(thread_signal_.get(), 1);
}

void LivenessThread::add_counters(TransportCounters& counters) const {
  for (std::size_t index = 0; index < kCounters.size(); ++index) {
    counters.*kCounters[index] += counts_[index].load(std::memory_order_relaxed);
  }
}

}  // namespace pomona

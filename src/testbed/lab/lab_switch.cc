#include "testbed/lab/lab_switch.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <future>
#include <numeric>

#include "formats/files/files.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/router_process.h"
#include "testbed/lab/shutdown.h"

namespace pomona {
namespace {

// A switch and its forwarder take about 30 MB.
constexpr std::size_t kMaxSwitchCount = 1000;
constexpr Duration kSwitchStartTimeout = std::chrono::seconds(60);
constexpr Duration kSwitchProbeInterval = std::chrono::milliseconds(5);
// The first process of a directory, which creates its namespace. For a switch, that is the database.
constexpr const char* kOwnerProcess = "owner";
constexpr const char* kHostPort = "edge";
constexpr int kHostMtu = 1500;
constexpr int kLinkMtu = 1600;  // A host's packet, and its label.
constexpr std::uint32_t kLinkQueuePacketCount = 1000;

std::string get_search_path() {
  const char* path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  return fmt::format("{}:/usr/sbin:/sbin", path != nullptr ? path : "/usr/bin:/bin");
}

std::string get_link_port_name(std::size_t link_index) {
  return fmt::format("link{}", link_index);
}

std::vector<std::string> add_switch_environment(const std::string& directory,
                                                std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"/usr/bin/env", "--chdir", directory, "PATH=" + get_search_path(),
                                       "OVS_RUNDIR=" + directory, "OVS_DBDIR=" + directory,
                                       "OVS_LOGDIR=" + directory, "OVS_SYSCONFDIR=" + directory});
  return arguments;
}

RouterFiles get_process_files(const std::filesystem::path& directory, const std::string& name) {
  return {.directory = directory,
          .log = directory / (name + ".log"),
          .process_lock = directory / (name + ".lock")};
}

pid_t find_namespace_owner(const std::filesystem::path& directory) {
  const auto process = RouterProcess::find(get_process_files(directory, kOwnerProcess));
  if (!process) {
    throw LabError(
        fmt::format("the network namespace of {} has ended; run `lab down` and `lab up --forwarding`",
                    directory.string()));
  }
  return process->get_id();
}

std::string get_namespace_path(const std::filesystem::path& directory) {
  return fmt::format("/proc/{}/ns/net", find_namespace_owner(directory));
}

// Runs the lines of `commands` with `ip`, in the namespace of `directory`.
void run_ip_commands(const std::filesystem::path& directory, const std::string& commands) {
  get_or_throw(write_file(directory / "interfaces", commands, FileAccess::kShared, FileDurability::kCached));
  run_switch_command(directory, {"nsenter", "--net=netns", "ip", "-batch", "interfaces"});
}

// Without an IPv6 address, the kernel sends nothing of its own.
std::string format_up_command(const std::string& interface) {
  return fmt::format("link set {0} addrgenmode none\nlink set {0} up\n", interface);
}

// Does what `tc qdisc replace dev INTERFACE root handle 1: pfifo limit N` does, without the time of a
// process.
void set_queue_limit(const FileDescriptor& netlink, const std::string& interface,
                     std::uint32_t packet_count) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_NEWQDISC, NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE};
    tcmsg queue{.tcm_handle = 1U << 16U, .tcm_parent = TC_H_ROOT};
    rtattr kind_header{sizeof(rtattr) + sizeof(kind), TCA_KIND};
    std::array<char, 8> kind{"pfifo"};
    rtattr options_header{sizeof(rtattr) + sizeof(options), TCA_OPTIONS};
    tc_fifo_qopt options{};
  } request;
  request.queue.tcm_ifindex = find_interface_index(netlink, interface);
  request.options.limit = packet_count;
  struct {
    nlmsghdr header;
    nlmsgerr result;
  } reply{};
  const bool has_reply = send(netlink.get(), &request, sizeof(request), 0) > 0 &&
                         TEMP_FAILURE_RETRY(recv(netlink.get(), &reply, sizeof(reply), 0)) > 0;
  if (!has_reply || reply.result.error != 0) {
    throw LabError(fmt::format("cannot set the queue of {}: {}", interface,
                               format_system_error(has_reply ? -reply.result.error : errno)));
  }
}

// The userspace datapath neither completes a checksum nor segments a packet that the kernel has left to the
// device. Without the first offload, the kernel also turns off the second.
void disable_checksum_offload(const FileDescriptor& socket, const std::string& interface) {
  ethtool_value value{.cmd = ETHTOOL_STXCSUM, .data = 0};
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  if (ioctl(socket.get(), SIOCETHTOOL, &request) != 0) {
    throw LabError(fmt::format("cannot turn off the offloads of {}: {}", interface, format_system_error()));
  }
}

class SwitchLauncher {
 public:
  explicit SwitchLauncher(const Lab& lab);

  void create_namespaces();
  void create_veth_pairs();
  void start_bridges();
  void wait_for_forwarders();

 private:
  struct Switch {
    std::string router;
    std::filesystem::path directory;
    std::map<std::string, std::string> ports_by_link;
  };

  void spawn_process(const std::filesystem::path& directory, const std::string& name,
                     std::vector<std::string> arguments,
                     ProcessGrouping grouping = ProcessGrouping::kDataPlaneSession);
  // Throws if a process of `directory` has exited, on an interrupt, and after kSwitchStartTimeout.
  void wait_until(const std::filesystem::path& directory, const std::function<bool()>& is_done) const;
  void wait_for_namespace(const std::filesystem::path& directory) const;
  void configure_bridge(const Switch& entry) const;

  const Lab& lab_;
  const std::filesystem::path hosts_directory_ = get_hosts_directory(lab_);
  std::vector<Switch> switches_;  // In the order of the topology's routers.
  std::map<std::filesystem::path, std::vector<RouterFiles>> processes_;  // By directory.
};

SwitchLauncher::SwitchLauncher(const Lab& lab) : lab_(lab) {
  for (const TopologyRouter& router : lab.topology.routers) {
    switches_.push_back({router.name, get_switch_directory(lab, router.name)});
  }
  const TopologyIndex index(lab.topology);
  for (std::size_t link_index = 0; const TopologyLink& link : lab.topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      switches_[index.find_router(router).value()].ports_by_link[link.name] = get_link_port_name(link_index);
    }
    ++link_index;
  }
}

void SwitchLauncher::spawn_process(const std::filesystem::path& directory, const std::string& name,
                                   std::vector<std::string> arguments, ProcessGrouping grouping) {
  RouterProcess::spawn_program(add_switch_environment(directory, std::move(arguments)),
                               processes_[directory].emplace_back(get_process_files(directory, name)),
                               grouping);
}

void SwitchLauncher::wait_until(const std::filesystem::path& directory,
                                const std::function<bool()>& is_done) const {
  const auto deadline = std::chrono::steady_clock::now() + kSwitchStartTimeout;
  while (!is_done()) {
    for (const RouterFiles& files : processes_.at(directory)) {
      if (!RouterProcess::find(files)) {
        throw LabError(fmt::format("a process of the switches has exited; {} has: {}", files.log.string(),
                                   read_file(files.log).value_or("")));
      }
    }
    if (is_interrupted()) {
      throw LabError("interrupted");
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw LabError(fmt::format("a switch has not started in time; see the logs in {}", directory.string()));
    }
    std::this_thread::sleep_for(kSwitchProbeInterval);
  }
}

// Every later step uses the link that this creates, so none can act on the caller's namespace.
void SwitchLauncher::wait_for_namespace(const std::filesystem::path& directory) const {
  wait_until(directory, [&] {
    const auto owner = RouterProcess::find(get_process_files(directory, kOwnerProcess));
    std::error_code error;
    return owner &&
           std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", owner->get_id()), error) !=
               std::filesystem::read_symlink("/proc/self/ns/net") &&
           !error;
  });
  create_symlink(get_namespace_path(directory), directory / "netns");
}

void SwitchLauncher::create_namespaces() {
  const std::filesystem::path root = lab_.directory.get_forwarding_directory();
  remove_all(root);
  create_directories(hosts_directory_);
  permissions(root, std::filesystem::perms::owner_all);
  spawn_process(hosts_directory_, kOwnerProcess, {"unshare", "--net", "sleep", "infinity"});
  run_switch_command(hosts_directory_, {"ovsdb-tool", "create", root / "empty.db"});
  for (const Switch& entry : switches_) {
    create_directories(entry.directory);
    copy_file(root / "empty.db", entry.directory / "conf.db");
    spawn_process(entry.directory, kOwnerProcess,
                  {"unshare", "--net", "ovsdb-server", "--remote=punix:db.sock"});
  }
  wait_for_namespace(hosts_directory_);
  for (const Switch& entry : switches_) {
    wait_for_namespace(entry.directory);
  }
}

void SwitchLauncher::create_veth_pairs() {
  std::map<std::string, pid_t> owners;  // By router.
  std::string commands;
  for (std::size_t index = 0; const Switch& entry : switches_) {
    const std::string host = get_host_interface_name(index++);
    owners[entry.router] = find_namespace_owner(entry.directory);
    commands += fmt::format("link add {0} mtu {1} type veth peer name {2} netns {3} mtu {1}\n", host,
                            kHostMtu, kHostPort, owners[entry.router]);
    commands += format_up_command(host);
  }
  for (std::size_t index = 0; const TopologyLink& link : lab_.topology.links) {
    commands += fmt::format("link add {0} netns {1} mtu {3} type veth peer name {0} netns {2} mtu {3}\n",
                            get_link_port_name(index++), owners.at(link.a), owners.at(link.b), kLinkMtu);
  }
  run_ip_commands(hosts_directory_, commands);
  const FileDescriptor socket = open_namespace_socket(hosts_directory_, AF_INET, SOCK_DGRAM, 0);
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    disable_checksum_offload(socket, get_host_interface_name(index));
  }
  std::vector<std::size_t> link_indices(lab_.topology.links.size());
  std::iota(link_indices.begin(), link_indices.end(), 0);
  apply_cuts_to_switches(lab_, FaultState(lab_.topology), link_indices);
}

void SwitchLauncher::configure_bridge(const Switch& entry) const {
  std::string ip_commands = format_up_command(kHostPort);
  // The userspace datapath needs no kernel module. By default, a switch starts threads for every core, and
  // deletes the queues of its ports.
  std::vector<std::string> command = absl::StrSplit(
      "ovs-vsctl --no-wait init -- --id=@untouched create qos type=linux-noop -- set open_vswitch . "
      "other_config:n-handler-threads=1 "
      "other_config:n-revalidator-threads=1 -- add-br bridge -- set bridge bridge datapath_type=netdev "
      "fail_mode=secure",
      ' ');
  command.insert(command.end(), {"--", "add-port", "bridge", kHostPort});
  for (const auto& [link, port] : entry.ports_by_link) {
    ip_commands += format_up_command(port);
    command.insert(command.end(), {"--", "add-port", "bridge", port, "--", "set", "port", port,
                                   "qos=@untouched", "external_ids:link=" + link});
  }
  run_ip_commands(entry.directory, ip_commands);
  wait_until(entry.directory, [&] { return exists(entry.directory / "db.sock"); });
  run_switch_command(entry.directory, std::move(command));
}

void SwitchLauncher::start_bridges() {
  std::array<std::future<void>, kSpawnThreadCount> workers;
  for (std::size_t first_index = 0; first_index < workers.size(); ++first_index) {
    workers.at(first_index) = std::async(std::launch::async, [this, first_index] {
      for (std::size_t index = first_index; index < switches_.size(); index += kSpawnThreadCount) {
        configure_bridge(switches_[index]);
      }
    });
  }
  std::ranges::for_each(workers, &std::future<void>::get);
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  for (const Switch& entry : switches_) {
    spawn_process(entry.directory, "vswitchd", {"nsenter", "--net=netns", "ovs-vswitchd", "--pidfile"});
  }
  for (const Switch& entry : switches_) {
    // A forwarder would report the missing switch, and its router would raise an alarm.
    wait_until(entry.directory, [&] { return exists(entry.directory / kBridgeSocketName); });
    std::vector<std::string> command{program,           "--lab",       lab_.directory.get_root(),
                                     "forward",         entry.router,  "--switch",
                                     kBridgeSocketName, "--host-port", kHostPort};
    for (const auto& [link, port] : entry.ports_by_link) {
      command.push_back(fmt::format("--port={}={}", link, port));
    }
    spawn_process(entry.directory, "forwarder", std::move(command), ProcessGrouping::kControlPlaneSession);
  }
}

void SwitchLauncher::wait_for_forwarders() {
  const auto client = get_or_throw(ApiClient::create(lab_.inventory));
  for (const Switch& entry : switches_) {
    wait_until(entry.directory, [&] {
      const ApiResult<StatusView> status = client->call_router(entry.router, make_status_call());
      return status && status->counters.at("forwarder_acknowledgments") > 0 &&
             status->switch_error.value_or("").empty();
    });
  }
}

}  // namespace

void require_switch_support(const Topology& topology) {
  if (geteuid() != 0) {
    throw LabError("--forwarding needs root, to create a network namespace");
  }
  const std::vector<std::string> directories = absl::StrSplit(get_search_path(), ':');
  for (const auto& [program, package] :
       {std::pair("ovs-vswitchd", "openvswitch-switch"), {"ip", "iproute2"}}) {
    const auto has_program = [name = program](const std::string& directory) {
      return access((std::filesystem::path(directory) / name).c_str(), X_OK) == 0;
    };
    if (std::ranges::none_of(directories, has_program)) {
      throw LabError(fmt::format("--forwarding needs {}; install the package {}", program, package));
    }
  }
  if (topology.routers.size() > kMaxSwitchCount) {
    throw LabInputError(fmt::format("--forwarding supports {} routers; the topology has {}", kMaxSwitchCount,
                                    topology.routers.size()));
  }
}

void require_same_wiring(const Lab& lab, const Topology& topology) {
  const auto get_ends = [](const TopologyLink& link) { return std::tie(link.name, link.a, link.b); };
  if (lab.settings.has_switches &&
      !(std::ranges::equal(lab.topology.routers, topology.routers, {}, &TopologyRouter::name,
                           &TopologyRouter::name) &&
        std::ranges::equal(lab.topology.links, topology.links, {}, get_ends, get_ends))) {
    throw LabInputError(
        "a lab with --forwarding keeps its routers and links, in their order; to change them, start it "
        "without --forwarding");
  }
}

void start_switches(const Lab& lab) {
  SwitchLauncher launcher(lab);
  launcher.create_namespaces();
  launcher.create_veth_pairs();
  launcher.start_bridges();
  launcher.wait_for_forwarders();
}

std::string get_host_interface_name(std::size_t router_index) {
  return fmt::format("host{}", router_index);
}

std::filesystem::path get_switch_directory(const Lab& lab, const std::string& router) {
  return lab.directory.get_forwarding_directory() / "switches" / router;
}

std::filesystem::path get_hosts_directory(const Lab& lab) {
  return lab.directory.get_forwarding_directory() / "hosts";
}

void run_switch_command(const std::filesystem::path& directory, std::vector<std::string> arguments) {
  const std::string program = arguments.front();
  arguments = add_switch_environment(directory, std::move(arguments));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const FileDescriptor output(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRWXU));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  pid_t id = 0;
  const int error =
      output.is_open() ? posix_spawn(&id, pointers[0], &actions, nullptr, pointers.data(), environ) : errno;
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw LabError(fmt::format("cannot start {}: {}", program, format_system_error(error)));
  }
  if (int status = 0; TEMP_FAILURE_RETRY(waitpid(id, &status, 0)) != id || status != 0) {
    throw LabError(fmt::format("{} failed: {}", program,
                               read_file(fmt::format("/proc/self/fd/{}", output.get())).value_or("")));
  }
}

// A socket stays in the namespace in which it was created, so only a short-lived thread enters that.
FileDescriptor open_namespace_socket(const std::filesystem::path& directory, int domain, int type,
                                     int protocol) {
  const auto open_socket = [&, path = get_namespace_path(directory)] {
    const FileDescriptor handle(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    FileDescriptor result(handle.is_open() && setns(handle.get(), CLONE_NEWNET) == 0
                              ? socket(domain, type | SOCK_CLOEXEC, protocol)
                              : -1);
    if (!result.is_open()) {
      throw LabError("cannot enter the lab's network namespace, which needs root: " + format_system_error());
    }
    return result;
  };
  return std::async(std::launch::async, open_socket).get();
}

int find_interface_index(const FileDescriptor& socket, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket.get(), SIOCGIFINDEX, &request) != 0) {
    throw LabError(fmt::format("cannot find the interface {}: {}", name, format_system_error()));
  }
  return request.ifr_ifindex;
}

// Without CAP_SYS_NICE these calls fail, and a cut only takes longer.
RealTimePriority::RealTimePriority() {
  const sched_param parameters{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);
}

RealTimePriority::~RealTimePriority() {
  const sched_param parameters{};
  // Clearing SCHED_RESET_ON_FORK needs CAP_SYS_NICE, without which the whole call would fail.
  if (sched_setscheduler(0, SCHED_OTHER, &parameters) != 0) {
    sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
  }
}

// Setting a veth pair down takes the kernel milliseconds, and stalls both switches. See
// journal/forwarding.md.
void apply_cuts_to_switches(const Lab& lab, const FaultState& faults,
                            std::span<const std::size_t> link_indices) {
  std::map<std::string, std::pair<FileDescriptor, std::vector<std::size_t>>> ends;  // By router.
  for (const std::size_t index : link_indices) {
    ends[lab.topology.links[index].a].second.push_back(index);
    ends[lab.topology.links[index].b].second.push_back(index);
  }
  // The sockets come first, so that the links of a conduit fail together.
  for (auto& [router, end] : ends) {
    end.first = open_namespace_socket(get_switch_directory(lab, router), AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  }
  for (const auto& [router, end] : ends) {
    for (const std::size_t index : end.second) {
      const bool is_up = faults.get_link_end_state(index, router) == EmulationState::kUp;
      set_queue_limit(end.first, get_link_port_name(index), is_up ? kLinkQueuePacketCount : 0);
    }
  }
}

}  // namespace pomona

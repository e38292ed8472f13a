"""What promise_client.py records, and the fault intervals that follow from it. Times are Unix seconds."""
import collections
import dataclasses
import math
from typing import NamedTuple

OWN_PREFIX = "probe-"  # Starts the names of the client's own tunnels.
DETECTION_DEADLINE_S = 2  # P3
MAX_RESTART_S = 10  # A restart gives up after 8 s, and its neighbors wait for 2 s.
REJECTIONS = (400, 404, 409, 412)  # These promise that nothing changed.


class TunnelView(NamedTuple):
    name: str
    tail_end: str
    bandwidth_mbps: int
    description: str
    revision: int
    state: str
    path: tuple
    path_changed_unix_us: int
    reason_code: str
    protection: str = "none"
    prefixes: tuple = ()
    diverse_from: str = ""
    diversity: str = "link"
    standby_path: tuple = ()
    standby_reason_code: str | None = None

    def matches_body(self, body):
        return all(getattr(self, field) == value for field, value in body.items())


class TunnelState(NamedTuple):
    """What a tunnel event reported."""
    time: float
    state: str
    path: tuple
    standby_path: tuple = ()
    cause: str = "request"


@dataclasses.dataclass
class Call:
    """One HTTP request. `status` is 0 if no response arrived, and `reply` is then the error's text."""
    router: str
    method: str
    path: str
    body: dict | None = None
    if_match: int | None = None
    sent: float = 0
    answered: float = 0
    status: int = 0
    reply: object = None

    def __str__(self):
        return (f"{self.method} {self.router}{self.path} {self.body or ''} at {self.sent:.3f}: "
                f"{self.status} after {self.answered - self.sent:.3f} s")

    def list_views(self):
        if isinstance(self.reply, TunnelView):
            return [self.reply]
        return self.reply if self.status == 200 and self.path == "/v1/tunnels" else []


class Fault(NamedTuple):
    """An event of the workload format, which the lab issued between `earliest` and `latest`."""
    event: dict
    earliest: float
    latest: float


class HopProbe(NamedTuple):
    """Two reads of an up tunnel, and between them its bandwidth in the ledger of each hop of both paths."""
    before: Call
    reserved_mbps: dict
    after: Call


@dataclasses.dataclass
class Record:
    topology: dict
    calls: list = dataclasses.field(default_factory=list)
    faults: list = dataclasses.field(default_factory=list)
    restarts: list = dataclasses.field(default_factory=list)  # As Faults. They change only topology records.
    hop_probes: list = dataclasses.field(default_factory=list)
    # Tunnels that the workload's events write. The client does not see their verdicts.
    churned_names: set = dataclasses.field(default_factory=set)
    last_change: float = math.inf  # No request or fault follows this time.
    tunnel_states: dict = dataclasses.field(default_factory=dict)  # By head-end and name.
    adjacency_losses: dict = dataclasses.field(default_factory=dict)  # The times at either end, by link.
    forwarding_documents: dict = dataclasses.field(default_factory=dict)  # Tables and event pages, by router.
    missed_event_count: int = 0
    # The longest time from a fault's `latest` until it took effect. Armed faults strike at `earliest`.
    max_fault_delay_s: float = 0
    are_faults_armed: bool = True
    # An outage ends at the start of a slice of work, and the event has the time of its end. Between them, the
    # head-end may wait for a core.
    max_slice_s: float = 0.2

    def select_replies(self, path):
        return [call for call in self.calls if call.path.partition("?")[0] == path and call.status == 200]

    def get_final_views(self):
        return {call.router: call.reply for call in self.select_replies("/v1/tunnels")
                if call.sent > self.last_change}


class Outage(NamedTuple):
    start: Fault
    end: Fault


class FaultTimeline:
    """The outages of each router and link. A link is also out while one of its ends is."""

    def __init__(self, record):
        self.links = {link["name"]: link for link in record.topology["links"]}
        self.router_outages = collections.defaultdict(list)
        self.link_outages = collections.defaultdict(list)
        self.links_of_router = collections.defaultdict(list)
        for link in self.links.values():
            self.links_of_router[link["a"]].append(link)
            self.links_of_router[link["b"]].append(link)
        open_faults = {}
        for fault in record.faults:
            event = fault.event
            target = next((kind, event[kind]) for kind in ("router", "srlg", "link") if kind in event)
            if event["type"] in ("cut", "kill_router", "pause_router"):
                open_faults.setdefault(target, fault)
            elif event["type"] in ("repair", "start_router", "resume_router") and target in open_faults:
                self.add_outage(*target, Outage(open_faults.pop(target), fault))
        for target, fault in open_faults.items():
            self.add_outage(*target, Outage(fault, Fault({}, math.inf, math.inf)))

    def add_outage(self, kind, name, outage):
        if kind == "router":
            self.router_outages[name].append(outage)
            links = self.links_of_router[name]
        elif kind == "srlg":
            links = [link for link in self.links.values() if name in link.get("srlgs", ())]
        else:
            links = [self.links[name]]
        for link in links:
            self.link_outages[link["name"]].append(outage)

    @staticmethod
    def may_overlap(outages, start, end):
        return any(outage.start.earliest <= end and start <= outage.end.latest for outage in outages)

    def is_router_healthy(self, router, start, end):
        return not self.may_overlap(self.router_outages[router], start, end)

    def find_component(self, router, start, end):
        """Return the routers that `router` reaches over links without a fault from `start` to `end`."""
        component, frontier = {router}, [router]
        while frontier:
            for link in self.links_of_router[frontier.pop()]:
                new_ends = {link["a"], link["b"]} - component
                if new_ends and not self.may_overlap(self.link_outages[link["name"]], start, end):
                    component |= new_ends
                    frontier += new_ends
        return component

    def list_hop_owners(self, head_end, path):
        """Return the routers along `path`, both ends included, or None if its links are not contiguous."""
        routers = [head_end]
        for link in map(self.links.get, path):
            if link is None or routers[-1] not in (link["a"], link["b"]):
                return None
            routers.append(link["b"] if routers[-1] == link["a"] else link["a"])
        return routers

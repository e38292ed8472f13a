"""Judges a record of promise_client.py by the promises of docs/guarantees.md.

Every write of the client puts a version number into the tunnel's description, and no name is used again after
its deletion. So each response names the write that it shows, and a tunnel's history is linearizable only if
the versions that responses show never decrease in real time.
"""
import bisect
import collections
import itertools
import math

from promise_feature_rules import FeatureRules
from promise_outage_rules import OutageRules
from promise_record import DETECTION_DEADLINE_S, OWN_PREFIX, REJECTIONS, FaultTimeline

CONVERGENCE_DEADLINE_S = 10  # P4
RESPONSE_DEADLINE_S = 6  # The request timeout of 5 s, and 1 s for the transport.
LINK_UP_DELAY_S = 4  # Link-up is damped by at most 3 s, and then flooded.
MIN_REFUSAL_WAIT_S = 1.9  # A request that a stale database may be refusing waits two pacing intervals.
MAX_FITTING_MBPS = 10  # Any live path is assumed to have room for a request of at most this bandwidth.
NOT_CREATED, DELETED = 0, math.inf  # The versions of an absent tunnel.


class PromiseCheck:
    """`violations` holds (promise, message). `figures` shows how much evidence each rule had."""

    def __init__(self, record):
        self.record = record
        self.timeline = FaultTimeline(record)
        self.calls = sorted(record.calls, key=lambda call: call.sent)
        self.figures = collections.Counter(calls=len(self.calls), fault_events=len(record.faults),
                                           missed_events=record.missed_event_count)
        features = FeatureRules(record, self.timeline, self.figures)
        outages = OutageRules(record, self.timeline, self.figures)
        rules = [("P1", self.check_ledgers), ("P2", self.check_own_tunnels), ("P2", self.check_other_tunnels),
                 ("P2", self.check_deadlines), ("P2", self.check_refusals), ("P3", self.check_paths),
                 ("P3", self.check_reservations), ("P4", self.check_digests),
                 ("standby", features.check_standby_paths), ("standby", features.check_switchovers),
                 ("diversity", features.check_diversity), ("restart", features.check_restarts),
                 ("changes", features.check_changes), ("forwarding", features.check_forwarding_tables),
                 ("forwarding", features.check_forwarding_streams),
                 ("forwarding", features.check_label_quarantine), ("outages", outages.check_completeness),
                 ("outages", outages.check_soundness), ("outages", outages.check_unknown_periods),
                 ("outages", outages.check_availability)]
        self.violations = [(promise, message) for promise, rule in rules for message in rule()]

    def select_replies(self, path):
        return sorted(self.record.select_replies(path), key=lambda call: call.sent)

    def record_maximum(self, figure, seconds):
        self.figures[figure] = max(self.figures[figure], round(1000 * seconds))

    def check_ledgers(self):
        for call in self.select_replies("/v1/links"):
            for name, (sum_mbps, reserved_mbps, peak_mbps) in call.reply.items():
                self.figures["ledger_reads"] += 1
                limit_mbps = self.timeline.links[name]["reservable_mbps"]
                if not sum_mbps == reserved_mbps <= peak_mbps <= limit_mbps:
                    yield (f"{call}: {name} has reservations of {sum_mbps}, reserved_mbps {reserved_mbps}, "
                           f"peak_reserved_mbps {peak_mbps} and reservable_mbps {limit_mbps}")

    def check_own_tunnels(self):
        calls_by_tunnel = collections.defaultdict(list)
        for call in self.calls:
            if call.path.startswith(f"/v1/tunnels/{OWN_PREFIX}") and call.method != "POST":
                calls_by_tunnel[call.router, call.path.rpartition("/")[2]].append(call)
        listings = collections.defaultdict(list)
        for call in self.select_replies("/v1/tunnels"):
            listings[call.router].append((call, {view.name: view for view in call.reply}))
        for (router, name), calls in calls_by_tunnel.items():
            writes = [call for call in calls if call.method != "GET"]
            for call in writes:
                self.figures[f"writes_with_status_{call.status}"] += 1
            observations = [(call, views.get(name)) for call, views in listings[router]]
            observations += [(call, call.reply) for call in calls if call.status in (200, 201)]
            observations += [(call, None) for call in calls if call.status in (204, 404)]
            self.figures["own_tunnel_observations"] += len(observations)
            for message in itertools.chain(check_versions(writes, observations),
                                           check_preconditions(writes, observations)):
                yield f"{router}/{name}: {message}"

    def check_other_tunnels(self):
        """A tunnel that nobody writes stays saved as it was first listed."""
        expected = {}
        for call in self.select_replies("/v1/tunnels"):
            saved = {(view.name, view.tail_end, view.bandwidth_mbps, view.revision) for view in call.reply
                     if not view.name.startswith(OWN_PREFIX) and view.name not in self.record.churned_names}
            if difference := saved ^ expected.get(call.router, saved):
                yield f"{call}: {len(difference)} entries changed without a write, such as {min(difference)}"
            expected[call.router] = saved
        self.figures["unwritten_tunnels"] = sum(map(len, expected.values()))

    def check_deadlines(self):
        for call in self.calls:
            is_needless_switch = call.status == 400 and call.path.endswith("/switch")
            if call.status not in (0, 200, 201, 204, 404, 409, 412, 503) and not is_needless_switch:
                yield f"{call}: unexpected status: {call.reply}"
            if self.timeline.is_router_healthy(call.router, call.sent, call.answered):
                self.record_maximum("max_response_ms", call.answered - call.sent)
                if not call.status or call.answered - call.sent > RESPONSE_DEADLINE_S:
                    yield f"{call}: a running router did not answer in time: {call.reply!s:.200}"

    def check_refusals(self):
        for call in self.calls:
            if call.status not in (409, 503):
                continue
            code = call.reply.get("code")
            self.figures[f"errors_with_code_{code}"] += 1
            if not code or not call.reply.get("message"):
                yield f"{call}: no reason"
            elif code == "unreachable" and call.body and call.body["bandwidth_mbps"] <= MAX_FITTING_MBPS:
                has_waited = call.answered - call.sent >= MIN_REFUSAL_WAIT_S
                start = call.sent - (LINK_UP_DELAY_S if has_waited else 0)
                if call.body["tail_end"] in self.timeline.find_component(call.router, start, call.answered):
                    yield f"{call}: refused although live links lead to the tail-end: {call.reply['message']}"

    def check_paths(self):
        checked_paths = set()
        for call in self.calls:
            for view in call.list_views():
                self.figures[f"{view.state}_tunnel_reads"] += 1
                if view.state != "up":
                    if not view.reason_code:
                        yield f"{call}: {view.name} is down without a reason"
                    continue
                if (call.router, view.path, view.tail_end) not in checked_paths:
                    checked_paths.add((call.router, view.path, view.tail_end))
                    routers = self.timeline.list_hop_owners(call.router, view.path)
                    if not routers or routers[-1] != view.tail_end or len(set(routers)) < len(routers):
                        yield f"{call}: {view.name} has no simple path to {view.tail_end}: {view.path}"
            yield from self.check_link_liveness(call)

    def check_link_liveness(self, call):
        links = {link: view.name for view in call.list_views() if view.state == "up"
                 for link in view.path + view.standby_path}
        for link, name in links.items():
            for outage in self.timeline.link_outages.get(link, ()):
                age_s = call.sent - outage.start.latest
                if age_s > 0 and call.answered < outage.end.earliest:
                    self.record_maximum("max_up_on_failed_link_ms", age_s)
                    if age_s > DETECTION_DEADLINE_S:
                        yield f"{call}: {name} is up on {link} {age_s:.3f} s after {outage.start.event}"

    def check_reservations(self):
        """A failure may release a hop before the head-end knows, so a probe rereads after the deadline."""
        for before, reserved_mbps, after in self.record.hop_probes:
            self.figures["probed_hops"] += len(reserved_mbps)
            view = before.reply
            short_links = [link for link, mbps in reserved_mbps.items() if mbps < view.bandwidth_mbps]
            if short_links and after.reply == view:
                yield f"{before}: up and unchanged until {after.sent:.3f}, but not reserved on {short_links}"

    def check_digests(self):
        """All reads of one partition in one quiet period agree, from the deadline on."""
        faults = sorted(self.record.faults + self.record.restarts, key=lambda fault: fault.earliest)
        issue_times = [fault.earliest for fault in faults]
        effect_times = list(itertools.accumulate((fault.latest for fault in faults), max))
        groups = collections.defaultdict(list)
        for call in self.select_replies("/v1/status"):
            fault_count = bisect.bisect(issue_times, call.answered)
            if fault_count == 0 or call.sent >= effect_times[fault_count - 1] + CONVERGENCE_DEADLINE_S:
                groups["topology_digest", fault_count].append(call)
            if call.sent >= self.record.last_change + CONVERGENCE_DEADLINE_S:
                groups["database_digest", fault_count].append(call)
        for (field, _), calls in groups.items():
            self.figures[f"{field}_reads"] += len(calls)
            while calls:
                first = calls[0]
                partition = self.timeline.find_component(first.router, first.sent, first.sent)
                if len(digests := {call.reply[field] for call in calls if call.router in partition}) > 1:
                    yield f"{len(digests)} values of {field} in the partition of {first.router} from {first}"
                calls = [call for call in calls if call.router not in partition]


def check_versions(writes, observations):
    """`observations` are the (call, view) of one tunnel. The view is None if the tunnel was absent."""
    effective = [call for call in writes if call.status not in REJECTIONS]
    deletion_sent = min((call.sent for call in effective if call.method == "DELETE"), default=math.inf)
    versions, revisions = [], {}
    for call, view in observations:
        if view is None:
            versions.append((call, DELETED if deletion_sent <= call.answered else NOT_CREATED))
            continue
        sources = [call] if call.body else effective
        if not any(write.body and write.sent <= call.answered and view.matches_body(write.body)
                   for write in sources):
            yield f"{call} shows {view}, which no write without a rejection explains"
            continue
        version = int(view.description)
        versions.append((call, version))
        if revisions.setdefault(version, view.revision) != view.revision:
            yield f"{call} shows version {version} at revision {view.revision}, not {revisions[version]}"
    if any(first >= second for (_, first), (_, second) in itertools.pairwise(sorted(revisions.items()))):
        yield f"the revisions do not grow with the versions: {revisions}"
    # A 201 also states that the tunnel did not exist before.
    versions += [(call, NOT_CREATED) for call in writes if call.status == 201]
    shown = collections.deque(sorted(versions, key=lambda entry: entry[0].answered))
    newest_call, newest_version = None, NOT_CREATED
    for call, version in sorted(versions, key=lambda entry: entry[0].sent):
        while shown and shown[0][0].answered < call.sent:
            earlier_call, earlier_version = shown.popleft()
            if earlier_version > newest_version:
                newest_call, newest_version = earlier_call, earlier_version
        if version < newest_version:
            yield f"{call} shows version {version}, after {newest_call} had shown version {newest_version}"
            return


def check_preconditions(writes, observations):
    conditional = [call for call in writes if call.if_match is not None]
    accepted = collections.Counter(call.if_match for call in conditional if call.status in (200, 204))
    yield from (f"{count} writes were accepted for revision {revision}"
                for revision, count in accepted.items() if count > 1)
    for call in conditional:
        if call.status in (200, 204) and any(
                view and other.answered < call.sent and view.revision > call.if_match
                for other, view in observations):
            yield f"{call} was accepted for the superseded revision {call.if_match}"
        if call.status == 412 and any(
                view and other.sent > call.answered and view.revision == call.if_match
                for other, view in observations):
            yield f"{call} was rejected although revision {call.if_match} was current"

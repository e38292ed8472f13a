"""Compares the stored outages with the lab's faults, by the promises of docs/records.md.

The tunnel events give each tunnel's path at each time. With the faults, that gives the intervals in which it
certainly carried no traffic, which its outages must cover, and those in which it possibly carried none, which
must cover its outages.
"""
import collections
import itertools
import math
from typing import NamedTuple

from promise_record import DETECTION_DEADLINE_S

MAX_HEAD_END_LEAD_S = 5  # The most by which an outage may start before its head-end stopped.
MAX_SILENT_LEAD_S = 0.6  # A silent loss is dated at the link's last keepalive that was echoed.
USUAL_SLICE_S = 0.015  # A figure counts the outages that end earlier before their event.
MAX_ROUNDING_S = 0.001
DOWN_EVENT = "its down event"


class Segment(NamedTuple):
    """The time for which a tunnel kept one state and one path."""
    start: float
    end: float
    state: str
    path: tuple


def find_uncovered_time(start, end, intervals):
    """Return the first time from `start` to `end` that is in none of the closed `intervals`, or None."""
    for interval_start, interval_end in sorted(intervals):
        if interval_start <= start + MAX_ROUNDING_S and interval_end >= min(start, end):
            if interval_end >= end:
                return None
            start = interval_end
    return start


def get_interval(document):
    return document["start_unix_us"] / 1e6, (document["end_unix_us"] or math.inf) / 1e6


class OutageRules:
    def __init__(self, record, timeline, figures):
        self.record, self.timeline, self.figures = record, timeline, figures
        self.outages = collections.defaultdict(list)
        self.unknown_intervals = {}
        self.unknown_tunnel_intervals = collections.defaultdict(list)
        self.final_names = {router: {view.name for view in views}
                            for router, views in record.get_final_views().items()}
        for call in record.select_replies("/v1/outages"):
            self.unknown_intervals[call.router] = list(map(get_interval, call.reply["unknown_periods"]))
            for period in call.reply.get("unknown_tunnel_periods", ()):
                self.unknown_tunnel_intervals[call.router, period["name"]].append(get_interval(period))
            for outage in call.reply["outages"]:
                self.outages[call.router, outage["name"]].append(outage)

    def list_kills(self, router):
        return [outage for outage in self.timeline.router_outages[router]
                if outage.start.event["type"] == "kill_router"]

    def list_segments(self, router, name):
        """A kill of the head-end gives the state "dead", until the tunnel's next event."""
        states = self.record.tunnel_states.get((router, name), ())
        changes = [state[:3] for state in states]
        for kill in self.list_kills(router):
            # The lab may kill late, so the last event of the old process dates the kill.
            times = itertools.takewhile(lambda time: time < kill.end.latest, (
                math.inf if state.cause == "start" else state.time
                for state in states if state.time > kill.start.earliest))
            changes.append((max([kill.start.earliest, *times]), "dead", ()))
        changes.sort(key=lambda change: change[0])
        changes = [next(group) for _, group in itertools.groupby(changes, lambda change: change[1:])]
        return [Segment(start, following[0], state, path)
                for (start, state, path), following in itertools.pairwise([*changes, (math.inf,)])]

    def get_strike_time(self, fault):
        """Return a time at which the fault had certainly taken effect."""
        if self.record.are_faults_armed and fault.event["type"] != "pause_router":
            return fault.earliest
        return fault.latest + self.record.max_fault_delay_s

    def find_loss_time(self, link, outage):
        """Return a time at which `link` had certainly failed, or infinity if no router noticed the fault."""
        strike_time, end = self.get_strike_time(outage.start), outage.end.earliest
        notice_times = [time for time in self.record.adjacency_losses.get(link, ())
                        if outage.start.earliest <= time <= end]
        is_noticed = notice_times or end - strike_time > DETECTION_DEADLINE_S
        return min([strike_time, *notice_times]) if is_noticed else math.inf

    def list_certain_downtime(self, router, segments):
        """Yield the earliest and the latest start of each downtime, its end and its origin.

        A router publishes no event before its catch-up, so a kill counts only until its next start.
        """
        for index, segment in enumerate(segments):
            exists_around = 0 < index < len(segments) - 1 and "deleted" not in (
                segments[index - 1].state, segments[index + 1].state)
            if segment.state == "down":
                yield segment.start - self.record.max_slice_s, segment.start, segment.end, DOWN_EVENT
            elif segment.state == "dead" and exists_around:
                delay_s = 0 if self.record.are_faults_armed else self.record.max_fault_delay_s
                end = min(kill.end.latest for kill in self.list_kills(router)
                          if kill.end.latest > segment.start)
                if segment.start + delay_s < end:
                    yield segment.start, segment.start + delay_s, end, "its head-end's kill"
            for link in segment.path:
                for outage in self.timeline.link_outages.get(link, ()):
                    start = max(segment.start, self.find_loss_time(link, outage))
                    end = min(segment.end, outage.end.earliest)
                    if start < end:
                        earliest = max(segment.start, outage.start.earliest)
                        yield earliest, start, end, f"{outage.start.event} on {link}"

    def list_possible_downtime(self, segments, lead_s):
        """A path counts as hit by a fault that strikes up to `lead_s` after the tunnel has left it."""
        for segment in segments:
            if segment.state == "dead":
                yield segment.start - MAX_HEAD_END_LEAD_S - self.record.max_fault_delay_s, segment.end
            elif segment.state == "down":
                yield segment.start - DETECTION_DEADLINE_S, segment.end
            for link in segment.path:
                for outage in self.timeline.link_outages.get(link, ()):
                    noticed_by = outage.end.latest + self.record.max_fault_delay_s + DETECTION_DEADLINE_S
                    if outage.start.earliest < segment.end + lead_s and segment.start < noticed_by:
                        yield outage.start.earliest - DETECTION_DEADLINE_S, min(segment.end, noticed_by)

    def list_unrecorded_service(self, router, name):
        """The record of a tunnel that is deleted just before a crash ends at the last heartbeat."""
        last_state = self.record.tunnel_states[router, name][-1]
        is_saved = last_state.state != "deleted" and name in self.final_names.get(router, (name,))
        return [(kill.start.earliest - MAX_HEAD_END_LEAD_S, math.inf) for kill in self.list_kills(router)
                if not is_saved and last_state.time < kill.end.earliest]

    def list_unknown_tunnel_time(self, router, name, origin):
        """A head-end knows the time for which it has reported a tunnel down, unless a crash lost it."""
        lead_s = MAX_HEAD_END_LEAD_S + self.record.max_fault_delay_s
        return [(start, end) for start, end in self.unknown_tunnel_intervals.get((router, name), ())
                if origin != DOWN_EVENT or any(kill.start.earliest - lead_s <= start <= kill.end.latest
                                               for kill in self.list_kills(router))]

    def check_completeness(self):
        """No outage is missing or too short, unless its time is declared unknown."""
        for router, name in self.record.tunnel_states:
            if router not in self.unknown_intervals:
                continue
            stored = list(map(get_interval, self.outages.get((router, name), ())))
            unknown = self.unknown_intervals[router] + self.list_unrecorded_service(router, name)
            segments = self.list_segments(router, name)
            for earliest, start, end, origin in self.list_certain_downtime(router, segments):
                usual_end, end = (max(earliest, min(end, self.record.last_change) - slice_s)
                                  for slice_s in (USUAL_SLICE_S, self.record.max_slice_s))
                unknown_of_tunnel = self.list_unknown_tunnel_time(router, name, origin)
                if find_uncovered_time(start, end, stored) is None:
                    self.figures["downtimes_with_an_outage"] += 1
                    self.figures["downtimes_with_a_long_last_slice"] += (
                        find_uncovered_time(start, usual_end, stored) is not None)
                elif (time := find_uncovered_time(start, end, stored + unknown + unknown_of_tunnel)) is None:
                    self.figures["downtimes_declared_unknown"] += 1
                else:
                    yield (f"{router}/{name} has no outage at {time:.3f}, within {start:.3f} to {end:.3f} "
                           f"of {origin}")

    def check_soundness(self):
        """A working tunnel has no outage, and an outage names only links that failed."""
        for (router, name), outages in self.outages.items():
            segments = self.list_segments(router, name)
            possible = list(self.list_possible_downtime(segments, MAX_SILENT_LEAD_S))
            # The streams start with the workload, so an early fault can precede a tunnel's first state.
            first_states = self.record.tunnel_states.get((router, name), ())[:1]
            possible += [(-math.inf, state.time) for state in first_states if state.cause != "request"]
            on_failed_paths = list(self.list_possible_downtime(segments, 0))
            for outage in outages:
                self.figures[f"outages_with_cause_{outage['cause']}"] += 1
                start, end = get_interval(outage)
                if (time := find_uncovered_time(start, end - MAX_ROUNDING_S, possible)) is not None:
                    yield f"{router}/{name} worked at {time:.3f}, but has the outage {outage}"
                elif find_uncovered_time(start, end - MAX_ROUNDING_S, on_failed_paths) is not None:
                    self.figures["outages_of_a_path_left_just_before_its_fault"] += 1
                earliest = start - self.record.max_fault_delay_s - DETECTION_DEADLINE_S
                for link in outage["links"]:
                    if not self.timeline.may_overlap(self.timeline.link_outages[link], earliest,
                                                     end + MAX_SILENT_LEAD_S):
                        yield f"{router}/{name}: {link} had no fault, but the outage {outage} names it"

    def check_unknown_periods(self):
        """A part of the run is unknown only after a lost disk, between two faults of the head-end, or for
        a tunnel that a fault may have hit."""
        for (router, name), intervals in self.unknown_tunnel_intervals.items():
            possible = list(self.list_possible_downtime(self.list_segments(router, name), MAX_SILENT_LEAD_S))
            first_states = self.record.tunnel_states.get((router, name), ())[:1]
            possible += [(-math.inf, state.time) for state in first_states]
            yield from (f"{router}/{name} worked at {time:.3f}, but is unknown from {start:.3f} to {end:.3f}"
                        for start, end in intervals
                        if (time := find_uncovered_time(start, end - MAX_ROUNDING_S, possible)) is not None)
        run_start = min((call.sent for call in self.record.calls), default=0)
        for router, intervals in self.unknown_intervals.items():
            disk_loss = max((kill.end.latest for kill in self.list_kills(router)
                             if kill.end.event.get("disk", "kept") != "kept"), default=run_start)
            yield from (f"{router} kept its disk after {disk_loss:.3f}, but has no record from {start:.3f} "
                        f"to {end:.3f}" for start, end in intervals
                        if start > disk_loss and not self.has_run_without_record(router, start, end))

    def has_run_without_record(self, router, start, end):
        """Whether `router` stopped at `start`, started or resumed, and was stopped again before `end`."""
        earliest = start - self.record.max_fault_delay_s
        stop_times = [outage.start.earliest for outage in self.timeline.router_outages[router]
                      if earliest <= outage.start.latest and outage.start.earliest <= end]
        return len(stop_times) > 1 and min(stop_times) - start <= MAX_HEAD_END_LEAD_S

    def check_availability(self):
        """A report's downtime is the sum of the listed outages."""
        for call in self.record.select_replies("/v1/availability"):
            report_end = int(call.path.rpartition("=")[2]) / 1e6
            for row in call.reply["tunnels"]:
                self.figures["availability_rows"] += 1
                intervals = map(get_interval, self.outages.get((call.router, row["name"]), ()))
                expected_s = sum(max(0, min(end, report_end) - start) for start, end in intervals)
                if (abs(row["downtime_us"] / 1e6 - expected_s) > MAX_ROUNDING_S
                        or row["downtime_us"] + row["unknown_us"] > row["service_us"]):
                    yield f"{call.router} lists outages of {expected_s:.6f} s, but reports {row}"

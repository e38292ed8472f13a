"""Judges a record of promise_client.py by the promises of standby paths, diversity, restarts, change records
and the forwarding table."""
import collections
import itertools
import math

from promise_record import DETECTION_DEADLINE_S, MAX_RESTART_S, OWN_PREFIX, REJECTIONS

LABEL_QUARANTINE_S = 60
FAILURE_CAUSES = ("link_failure", "unconfirmed", "restoration", "start")


def get_entry_key(entry):
    return entry["in_label"] or entry["tunnel"]


def get_owner(entry):
    return entry["head_end"], entry["tunnel"]


class FeatureRules:
    def __init__(self, record, timeline, figures):
        self.record, self.timeline, self.figures = record, timeline, figures
        self.final_views = record.get_final_views()
        self.final_tables = {call.router: {get_entry_key(entry): entry for entry in call.reply["entries"]}
                             for call in record.select_replies("/v1/forwarding")}

    def list_risks(self, head_end, path, includes_routers):
        risks = {("link", link) for link in path}
        risks |= {("srlg", srlg) for link in path for srlg in self.timeline.links[link].get("srlgs", ())}
        routers = self.timeline.list_hop_owners(head_end, path) if includes_routers else None
        return risks | {("router", router) for router in (routers or [])[1:-1]}

    def has_fault(self, path, start, end):
        start -= self.record.max_fault_delay_s + DETECTION_DEADLINE_S
        return any(self.timeline.may_overlap(self.timeline.link_outages.get(link, ()), start, end)
                   for link in path)

    def check_standby_paths(self):
        """A protected tunnel that is up has a complete, disjoint standby path, or a reason."""
        views = {(call.router, view) for call in self.record.calls for view in call.list_views()
                 if view.state == "up" and (view.protection == "standby" or view.standby_path)}
        for router, view in views:
            self.figures["protected_tunnel_views"] += 1
            routers = self.timeline.list_hop_owners(router, view.standby_path)
            if not view.standby_path:
                if not view.standby_reason_code:
                    yield f"{router}/{view} has neither a standby path nor a reason"
            elif not routers or routers[-1] != view.tail_end or len(set(routers)) < len(routers):
                yield f"{router}/{view} has no simple standby path"
            elif shared := (self.list_risks(router, view.path, True)
                            & self.list_risks(router, view.standby_path, True)):
                yield f"the paths of {router}/{view} share {sorted(shared)}"

    def check_switchovers(self):
        """A failure that spares the standby path does not take the tunnel down."""
        for (router, name), states in self.record.tunnel_states.items():
            for before, after in itertools.pairwise(states):
                if not before.standby_path or self.has_fault(before.standby_path, after.time, after.time):
                    continue
                self.figures["switchovers"] += after.path == before.standby_path
                if after.state == "down" and after.cause in ("link_failure", "unconfirmed"):
                    yield f"{router}/{name} had a working standby path in {before}, but then {after}"

    def check_diversity(self):
        """A list is read in slices, so only paths from before the call are compared."""
        for call in self.record.select_replies("/v1/tunnels"):
            views = {view.name: view for view in call.reply if view.path_changed_unix_us / 1e6 < call.sent}
            for view in views.values():
                if view.path and (partner := views.get(view.diverse_from)) and partner.path:
                    self.figures["diverse_pair_reads"] += 1
                    first, second = (self.list_risks(call.router, path, view.diversity == "node")
                                     for path in (view.path, partner.path))
                    if shared := first & second:
                        yield f"{call}: {view} and {partner} share {sorted(shared)}"

    def check_restarts(self):
        """A tunnel without a fault on its path reports no failure, whichever routers restart."""
        boot_ids = collections.defaultdict(set)
        for call in self.record.select_replies("/v1/status"):
            boot_ids[call.router].add(call.reply.get("boot_id"))
        self.figures["observed_restarts_and_crashes"] = sum(len(values) - 1 for values in boot_ids.values())
        for (router, name), states in self.record.tunnel_states.items():
            for before, after in itertools.pairwise(states):
                is_failure = after.cause in FAILURE_CAUSES and before.path and before.path != after.path
                start = max(before.time, after.time - MAX_RESTART_S)
                if is_failure and not self.has_fault(before.path, start, after.time):
                    yield f"{router}/{name} had no fault on the path of {before}, but then {after}"

    def check_changes(self):
        """Each acknowledged write has one record, a rejected one has none, and the records form a chain."""
        writes = collections.defaultdict(list)
        for call in self.record.calls:
            if call.method in ("PUT", "PATCH", "DELETE"):
                writes[call.router, call.path.rpartition("/")[2]].append(call)
        changes = collections.defaultdict(list)
        routers = set()
        for call in self.record.select_replies("/v1/changes"):
            routers.add(call.router)
            for change in call.reply["changes"]:
                if change["action"] not in ("drain", "undrain"):
                    changes[call.router, change["name"]].append(change)
        views = {(router, view.name): view for router in routers for view in self.final_views.get(router, ())}
        for key in sorted(changes.keys() | views.keys() | {key for key in writes if key[0] in routers}):
            self.figures["change_records"] += len(changes[key])
            messages = check_change_chain(changes[key], views.get(key))
            if key[1].startswith(OWN_PREFIX):
                messages = itertools.chain(messages, check_change_sources(changes[key], writes[key]))
            yield from (f"{'/'.join(key)}: {message}" for message in messages)

    def check_forwarding_tables(self):
        """At rest, the labels of each tunnel follow its path, and no other label is in a table."""
        unused = {(router, key) for router, table in self.final_tables.items() for key in table}
        for head_end, views in self.final_views.items():
            for view in views if head_end in self.final_tables else ():
                self.figures["label_paths"] += 1
                key, routers = view.name, self.timeline.list_hop_owners(head_end, view.path)
                for router, link in itertools.zip_longest(routers, view.path, fillvalue=""):
                    entry = self.final_tables.get(router, {}).get(key)
                    unused.discard((router, key))
                    expected = (head_end, view.name), link, view.prefixes if router == head_end else ()
                    if expected != (entry and (get_owner(entry), entry["out_link"], (*entry["prefixes"],))):
                        yield f"{head_end}/{view} has the entry {entry} at {router}"
                        break
                    key = entry["out_label"]
        standby_hops = {(router, head_end, view.name) for head_end, views in self.final_views.items()
                        for view in views
                        for router in self.timeline.list_hop_owners(head_end, view.standby_path)[1:]}
        for router, key in unused:
            if (router, *get_owner(self.final_tables[router][key])) not in standby_hops:
                yield f"{router} has the entry {self.final_tables[router][key]}, which no path uses"

    def check_forwarding_streams(self):
        """A mirror of the events equals the table."""
        for router, documents in self.record.forwarding_documents.items():
            mirror = {}
            for _, _, key, entry in list_table_changes(documents):
                self.figures["forwarding_changes"] += 1
                mirror[key] = entry
            table = self.final_tables.get(router, mirror)
            if keys := [key for key in mirror.keys() | table.keys() if mirror.get(key) != table.get(key)]:
                yield f"{router}: the mirror differs from the table in {len(keys)} entries, such as {keys[0]}"

    def check_label_quarantine(self):
        """No other tunnel gets a label within its quarantine, even after a crash with an intact disk."""
        for router, documents in self.record.forwarding_documents.items():
            has_lost_disk = any(outage.end.event.get("disk", "kept") != "kept"
                                for outage in self.timeline.router_outages[router])
            owners, releases = {}, {}
            for (earliest, latest), boot_id, key, entry in list_table_changes(documents):
                if isinstance(key, str) or (entry and owners.get(key) == (boot_id, get_owner(entry))):
                    continue
                if key in owners:
                    releases[key] = earliest, *owners.pop(key)
                if not entry:
                    continue
                owners[key] = boot_id, get_owner(entry)
                released, old_boot_id, old_owner = releases.get(key, (0, boot_id, get_owner(entry)))
                if old_owner != get_owner(entry) and (old_boot_id == boot_id or not has_lost_disk):
                    self.figures["reused_labels"] += 1
                    if latest - released < LABEL_QUARANTINE_S:
                        yield (f"{router} assigned {entry} at most {latest - released:.3f} s after "
                               f"{old_owner} released it")


def list_table_changes(documents):
    """Yield the earliest and the latest time, the boot, the key, and the new entry or None.

    The changes that a snapshot shows lie between the events around it.
    """
    keys, version, boot_id, time, undated = set(), 0, None, 0, []
    for document in documents:
        if document["boot_id"] != boot_id:
            boot_id, version = document["boot_id"], 0
        if "entries" in document:
            entries = dict.fromkeys(keys) | {get_entry_key(entry): entry for entry in document["entries"]}
            undated += [(boot_id, key, entry) for key, entry in entries.items()]
            keys, version = {key for key, entry in entries.items() if entry}, document["version"]
        for event in document.get("events", ()):
            if event["version"] > version:
                previous_time, time = time, event["time_unix_us"] / 1e6
                yield from (((previous_time, time), *change) for change in undated)
                undated, key = [], get_entry_key(event["entry"])
                keys.add(key)
                yield (time, time), boot_id, key, None if event["removed"] else event["entry"]
    yield from (((time, math.inf), *change) for change in undated)


def check_change_chain(changes, final_view):
    value = None
    for change in changes:
        if change["before"] != value:
            yield f"{change} follows a record that ends with {value}"
        value = change["after"]
    recorded = value and (value["tail_end"], value["bandwidth_mbps"], value["description"])
    if recorded != (final_view and (final_view.tail_end, final_view.bandwidth_mbps, final_view.description)):
        yield f"the last record ends with {value}, but the tunnel is {final_view}"


def check_change_sources(changes, writes):
    """A version identifies a write, and None a deletion."""
    times = collections.defaultdict(list)
    for change in changes:
        times[change["after"] and change["after"]["description"]].append(change["time_unix_us"] / 1e6)
    for call in writes:
        recorded = times.pop(call.body and call.body["description"], [])
        if call.status in (200, 201, 204):
            if len(recorded) != 1 or not call.sent - 0.001 <= recorded[0] <= call.answered:
                yield f"{call} has records at the times {recorded}"
        elif len(recorded) > (call.status not in REJECTIONS):
            yield f"{call} has records at the times {recorded}"
    yield from (f"no write explains the record of version {version}" for version in times)

#!/usr/bin/env python3
"""Record what a client sends and receives while `pomona lab run` injects faults, and check the promises.

It uses only the HTTP API and the lab's documented files, and shares no code with the product's checkers.
The lab stays up. Exit status: 0 without violations, 1 if this client or `lab run` found one.
"""
import argparse
import contextlib
import dataclasses
import datetime
import gzip
import http.client
import itertools
import json
import random
import re
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab_harness import POMONA
from promise_record import (DETECTION_DEADLINE_S, MAX_RESTART_S, OWN_PREFIX, Call, Fault, FaultTimeline,
                            HopProbe, Record, TunnelView)
from promise_rules import CONVERGENCE_DEADLINE_S, MAX_FITTING_MBPS, PromiseCheck
from promise_streams import record_streams

# A drain causes no outage, but it changes topology records, so P4's deadline starts again.
FAULT_TYPES = ("cut", "repair", "kill_router", "start_router", "pause_router", "resume_router", "drain",
               "undrain")
SOCKET_TIMEOUT_S = 60  # Longer than any pause, so that no abandoned write can overtake a later one.
CONNECT_TIMEOUT_S = 8  # Longer than the response deadline.
TCP_KEEPALIVE_INTERVAL_S = 2
WRITE_INTERVAL_S = 0.05
READ_INTERVAL_S = 0.02
WRITES_PER_TUNNEL = 10
OVERSIZED_MBPS = 1_000_000_000
MIRRORED_ROUTER_COUNT = 60  # Routers whose forwarding events the client follows.
RESTART_INTERVAL_S = 1


def configure_socket(connected_socket):
    """A machine that lost power closes no connection, but resets it on the next keepalive probe."""
    connected_socket.settimeout(SOCKET_TIMEOUT_S)
    connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connected_socket.setsockopt(socket.IPPROTO_TCP, option, TCP_KEEPALIVE_INTERVAL_S)


def get_reason_code(reason):
    return reason and reason["message"] and reason["code"]


class RecordingApi:
    def __init__(self, lab_directory, record):
        inventory = json.loads((lab_directory / "inventory.json").read_text())
        self.headers = {"Authorization": f"Bearer {inventory['token']}"}
        self.addresses = {router["name"]: urllib.parse.urlsplit(router["api"]).netloc
                          for router in inventory["routers"]}
        ca_file = inventory.get("ca_file")
        self.tls_context = ssl.create_default_context(cafile=lab_directory / ca_file) if ca_file else None
        self.record = record
        self.interned_views = {}

    def make_connection(self, router):
        if self.tls_context:
            return http.client.HTTPSConnection(self.addresses[router], timeout=CONNECT_TIMEOUT_S,
                                               context=self.tls_context)
        return http.client.HTTPConnection(self.addresses[router], timeout=CONNECT_TIMEOUT_S)

    def send(self, router, method, path, body=None, if_match=None):
        """Return the recorded Call and the complete JSON document of its response."""
        call = Call(router, method, path, body, if_match, sent=time.time())
        headers = dict(self.headers)
        if if_match is not None:
            headers["If-Match"] = f'"{if_match}"'
        connection = self.make_connection(router)
        document = None
        try:
            connection.connect()
            configure_socket(connection.sock)
            connection.request(method, path, body and json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
            call.answered, call.status = time.time(), response.status
            document = json.loads(content or "{}")
            call.reply = self.summarize_response(path, document)
        except (OSError, http.client.HTTPException) as error:
            call.answered, call.reply = time.time(), repr(error)
        finally:
            connection.close()
        self.record.calls.append(call)
        return call, document

    def summarize_response(self, path, document):
        if not document or "error" in document:
            return document.get("error")
        if path == "/v1/status":
            return {field: document[field] for field in ("topology_digest", "database_digest", "boot_id")}
        if path == "/v1/links":
            return {link["name"]: (sum(entry["bandwidth_mbps"] for entry in link["reservations"]),
                                   link["reserved_mbps"], link["peak_reserved_mbps"])
                    for link in document["links"]}
        if path == "/v1/tunnels":
            return list(map(self.make_view, document["tunnels"]))
        return self.make_view(document) if path.startswith("/v1/tunnels/") else document

    def make_view(self, tunnel):
        view = TunnelView(tunnel["name"], tunnel["tail_end"], tunnel["bandwidth_mbps"],
                          tunnel.get("description", ""), tunnel["revision"], tunnel["state"],
                          tuple(tunnel["path"]), tunnel["path_changed_unix_us"],
                          get_reason_code(tunnel["reason"]), tunnel["protection"], tuple(tunnel["prefixes"]),
                          tunnel["diverse_from"], tunnel["diversity"], tuple(tunnel["standby_path"]),
                          get_reason_code(tunnel["standby_reason"]))
        return self.interned_views.setdefault(view, view)


class PromiseClient:
    """Each public method but the constructor is one step of a thread's loop."""

    def __init__(self, api, events, origin):
        self.api = api
        self.routers = sorted(api.addresses)
        self.timeline = FaultTimeline(api.record)
        self.router_events = [(origin + event["at_ms"] / 1000, event["router"]) for event in events
                              if event["type"] in FAULT_TYPES and "router" in event]
        self.tunnel_numbers = itertools.count()
        self.listing_order = itertools.cycle(self.routers)
        self.status_order = itertools.cycle(self.routers)
        self.last_write = None  # The head-end and the path of the newest write.
        self.last_listing = None

    def choose_router(self):
        """Prefer a router that is about to fail or to return, so that faults hit calls in flight."""
        now = time.time()
        affected = [router for event_time, router in self.router_events if -0.3 < event_time - now < 0.5]
        return random.choice(affected if affected and random.random() < 0.7 else self.routers)

    def create_partner(self, head_end, tail_end):
        """Return the fields that make a tunnel diverse from a new one, or none if that was not saved."""
        name = f"{OWN_PREFIX}{next(self.tunnel_numbers)}"
        call, _ = self.api.send(head_end, "PUT", f"/v1/tunnels/{name}",
                                {"tail_end": tail_end, "bandwidth_mbps": 10, "description": "1"})
        fields = {"diverse_from": name, "diversity": random.choice(["link", "node"])}
        return fields if call.status == 201 else {}

    def write_tunnel(self, stop):
        """Create a tunnel, change it repeatedly, and perhaps delete it."""
        head_end = self.choose_router()
        tail_end = self.choose_router()
        if tail_end == head_end:
            return
        path = f"/v1/tunnels/{OWN_PREFIX}{next(self.tunnel_numbers)}"
        versions = itertools.count(1)
        revisions = []
        variant = random.choice(["plain", "plain", "protected", "diverse"])
        diversity = self.create_partner(head_end, tail_end) if variant == "diverse" else {}

        def make_body():
            bandwidth_mbps = random.choices([MAX_FITTING_MBPS, random.randint(1, 2000), OVERSIZED_MBPS],
                                            [50, 48, 2])[0]
            version = next(versions)
            is_protected = variant == "protected" and random.random() < 0.8
            return {"tail_end": tail_end, "bandwidth_mbps": bandwidth_mbps, "description": str(version),
                    "protection": "standby" if is_protected else "none",
                    "prefixes": (f"10.{version}.0.0/16",), **diversity}

        def send_write(method, body=None, if_match=None):
            self.last_write = head_end, path
            call, _ = self.api.send(head_end, method, path, body, if_match)
            if call.status in (200, 201):
                revisions.append(call.reply.revision)

        for _ in range(WRITES_PER_TUNNEL):
            if variant == "protected" and random.random() < 0.2:
                self.api.send(head_end, "POST", f"{path}/switch")
            choice = random.random()
            if not revisions or choice < 0.3:
                send_write("PUT", make_body())
            elif choice < 0.8:  # With no precondition, the newest known revision, or any earlier one.
                send_write("PATCH", make_body(),
                           random.choice([None, revisions[-1], random.choice(revisions)]))
            else:  # Two writers race for one revision.
                with ThreadPoolExecutor(2) as pool:
                    list(pool.map(send_write, ["PATCH"] * 2, [make_body(), make_body()], [revisions[-1]] * 2))
            if stop.wait(WRITE_INTERVAL_S):
                return
        if revisions and random.random() < 0.7:
            send_write("DELETE", if_match=random.choice([None, revisions[-1]]))

    def read_written_tunnel(self, _stop):
        """Read a tunnel during its write, when a response could show an uncommitted entry."""
        if self.last_write:
            self.api.send(self.last_write[0], "GET", self.last_write[1])

    def list_tunnels(self, _stop):
        call, _ = self.api.send(next(self.listing_order), "GET", "/v1/tunnels")
        if call.list_views():
            self.last_listing = call

    def read_status(self, _stop):
        self.api.send(next(self.status_order), "GET", "/v1/status")

    def restart_router(self, stop):
        call, _ = self.api.send(self.choose_router(), "POST", "/v1/restart")
        self.api.record.restarts.append(Fault({}, call.sent, call.answered + MAX_RESTART_S))
        stop.wait(RESTART_INTERVAL_S)

    def probe_hops(self, _stop):
        """Read the ledger of every hop of an up tunnel."""
        if not (listing := self.last_listing):
            return
        head_end, name = listing.router, random.choice(listing.reply).name
        before, _ = self.api.send(head_end, "GET", f"/v1/tunnels/{name}")
        if before.status != 200:
            return
        reserved_mbps = {}
        hops = [hop for path in (before.reply.path, before.reply.standby_path)
                for hop in zip(self.timeline.list_hop_owners(head_end, path) or [], path)]
        for owner, link_name in hops:
            call, document = self.api.send(owner, "GET", "/v1/links")
            if call.status == 200:
                reserved_mbps[link_name] = sum(
                    entry["bandwidth_mbps"] for link in document["links"] if link["name"] == link_name
                    for entry in link["reservations"]
                    if (entry["head_end"], entry["tunnel"]) == (head_end, name))
        if any(mbps < before.reply.bandwidth_mbps for mbps in reserved_mbps.values()):
            time.sleep(DETECTION_DEADLINE_S)
        after, _ = self.api.send(head_end, "GET", before.path)
        self.api.record.hop_probes.append(HopProbe(before, reserved_mbps, after))


def read_events(workload_directory):
    path = next(workload_directory.glob("events.jsonl*"))
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines if line.strip()]


def repeat_step(step, stop):
    while not stop.wait(READ_INTERVAL_S):
        step(stop)


@contextlib.contextmanager
def run_client(client, writer_count, duration_s, restarts_routers=False):
    """Run the client's threads for `duration_s`, or until the context ends."""
    readers = [client.read_written_tunnel] * 2 + [client.list_tunnels] * 6 + [client.read_status] * 4 + [
        client.probe_hops] * 3 + [client.restart_router] * restarts_routers
    stop = threading.Event()
    timer = threading.Timer(duration_s, stop.set)
    with ThreadPoolExecutor(writer_count + len(readers)) as pool:
        threads = [pool.submit(repeat_step, step, stop)
                   for step in [client.write_tunnel] * writer_count + readers]
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            stop.set()
    for thread in threads:
        thread.result()


def read_final_state(api, workload_end):
    """Read every router once P4's deadline has passed."""
    record = api.record
    record.last_change = max([workload_end, *(fault.latest for fault in record.faults + record.restarts),
                              *(call.answered for call in record.calls if call.method != "GET")])
    time.sleep(max(0, record.last_change + CONVERGENCE_DEADLINE_S - time.time()))
    availability_path = f"/v1/availability?from_unix_us=1&to_unix_us={int(record.last_change * 1e6)}"
    for path in ("/v1/status", "/v1/tunnels", "/v1/links", "/v1/forwarding", "/v1/changes", "/v1/outages",
                 availability_path):
        for router in sorted(api.addresses):
            _, document = api.send(router, "GET", path)
            while cursor := (document or {}).get("next_cursor"):
                _, document = api.send(router, "GET", f"{path}?cursor={urllib.parse.quote(cursor)}")


def make_record(lab_directory, events):
    return Record(json.loads((lab_directory / "topology.json").read_text()),
                  churned_names={event["name"] for event in events if "name" in event})


def follow_faults(lines, events, origin):
    """Return the Faults and the latest time 0 that agrees with the lines in which `lab run` announces them.

    No event is issued before its time, and a line follows the last event of its time.
    """
    announced = {}
    for line in lines:
        print(line, end="", file=sys.stderr, flush=True)
        if match := re.search(r'"at_ms":(\d+)', line):
            announced[int(match[1])] = time.time()
    faults = []
    for event in events:
        if event["type"] in FAULT_TYPES:
            latest = next((moment for at_ms, moment in announced.items() if at_ms >= event["at_ms"]), None)
            faults.append(Fault(event, origin + event["at_ms"] / 1000, latest or time.time()))
    return faults, min((moment - at_ms / 1000 for at_ms, moment in announced.items()), default=origin)


def date_start(fault, lab_directory):
    """The lab announces a start before it spawns the process, so its time comes from the router's log."""
    if fault.event["type"] != "start_router":
        return fault
    log = (lab_directory / "routers" / fault.event["router"] / "pomonad.log").read_text()
    start_times = (datetime.datetime.fromisoformat(text).timestamp()
                   for text in re.findall(r"^time=(\S+) level=info event=started", log, re.MULTILINE))
    started = next((moment for moment in start_times if moment >= fault.earliest), fault.latest)
    return fault._replace(latest=max(fault.latest, started))


def apply_report(record, report):
    """Date the faults by the lab's own record."""
    observation = report["observation"]
    record.max_fault_delay_s = max(observation["max_cut_ms"], observation["max_process_action_ms"]) / 1000
    record.are_faults_armed = observation["unarmed_failures"] == 0
    origin = report["time_0_unix_us"] / 1e6
    record.faults = [fault._replace(earliest=origin + fault.event["at_ms"] / 1000) for fault in record.faults]


def restart_all_routers(lab_directory, client, writer_count):
    """Return the exit status of `router restart --all`, which runs beside the client."""
    started = time.time()
    with run_client(client, writer_count, threading.TIMEOUT_MAX):
        result = subprocess.run([POMONA, "--lab", lab_directory, "router", "restart", "--all"],
                                stdout=sys.stderr)
        client.api.record.restarts.append(Fault({}, started, time.time()))
    return result.returncode


def record_run(lab_directory, workload_directory, run_arguments, writer_count, restarts="never"):
    """Return the Record, and a status that is 0 if `lab run` and `router restart --all` succeeded."""
    events = read_events(workload_directory)
    report_path = lab_directory / "report.json"
    command = [POMONA, "--lab", lab_directory, "lab", "run", workload_directory, "--keep", "--report",
               report_path, "--other-client", OWN_PREFIX, *map(str, run_arguments)]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        for line in process.stderr:
            print(line, end="", file=sys.stderr, flush=True)
            if "; issuing " in line:
                break
        else:
            raise RuntimeError(f"`lab run` exited with status {process.wait()} before its first event")
        origin = time.time() - 0.05  # The lab started its clock just after it wrote the line.
        record = make_record(lab_directory, events)
        api = RecordingApi(lab_directory, record)
        client = PromiseClient(api, events, origin)
        stack.enter_context(record_streams(
            api, random.sample(client.routers, min(MIRRORED_ROUTER_COUNT, len(client.routers)))))
        duration_s = events[-1]["at_ms"] / 1000
        # The lab's final audit needs a network at rest, so the client stops with the workload.
        with run_client(client, writer_count, duration_s, restarts == "during"):
            record.faults, latest_origin = follow_faults(process.stderr, events, origin)
        exit_status = 0 if process.wait() == 1 and restarts == "during" else process.returncode
        record.faults = [date_start(fault, lab_directory) for fault in record.faults]
        apply_report(record, json.loads(report_path.read_text()))
        if restarts == "after":
            exit_status |= restart_all_routers(lab_directory, client, writer_count)
        read_final_state(api, latest_origin + duration_s)
    return record, exit_status


def write_record(record, path):
    """Write the faults, and the calls that name one tunnel, as JSON lines."""
    with open(path, "w") as output:
        for fault in record.faults:
            print(json.dumps(fault._asdict()), file=output)
        for call in record.calls:
            if call.path.startswith("/v1/tunnels/"):
                print(json.dumps(dataclasses.asdict(call)), file=output)


def report_violations(record):
    """Print the violations and the figures, and return the number of violations."""
    check = PromiseCheck(record)
    for promise, message in check.violations:
        print(promise, message)
    print(json.dumps(check.figures, indent=2, sort_keys=True))
    print(f"The client found {len(check.violations)} violations")
    return len(check.violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `lab run`.")
    parser.add_argument("lab_directory", type=Path)
    parser.add_argument("workload_directory", type=Path)
    parser.add_argument("--writers", type=int, default=24, help="threads that write tunnels")
    parser.add_argument("--record", type=Path, help="file for the faults and the calls")
    parser.add_argument("--restarts", choices=["never", "after", "during"], default="never",
                        help="after: run `router restart --all` after the workload. during: restart a router "
                        "every second; `lab run` does not expect that, so its verdict is ignored")
    arguments, run_arguments = parser.parse_known_args()
    record, run_status = record_run(arguments.lab_directory, arguments.workload_directory, run_arguments,
                                    arguments.writers, arguments.restarts)
    if arguments.record:
        write_record(record, arguments.record)
    violation_count = report_violations(record)
    print(f"The lab's commands exited with status {run_status}")
    return 1 if violation_count or run_status else 0


if __name__ == "__main__":
    sys.exit(main())

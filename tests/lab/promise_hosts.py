#!/usr/bin/env python3
"""The check of promise_client.py for a lab that spans machines, where no one process can inject every fault.

All commands take the same `origin`, the Unix time at which `at_ms` is 0, so synchronize the clocks.
A fault file has one JSON line for each fault, with the fields of promise_record.Fault. For a fault of a whole
machine, add a line whose event has a `host` in place of its `router` or `link`.
"""
import argparse
import collections
import gzip
import json
import pickle
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab_harness import POMONA
from promise_client import (FAULT_TYPES, PromiseClient, RecordingApi, date_start, make_record, read_events,
                            read_final_state, report_violations, run_client)
from promise_record import Fault

START_TIMEOUT_S = 5


def read_router_hosts(lab_directory):
    plan = json.loads((lab_directory / "plan.json").read_text())
    return {name: router["host"] for name, router in plan["routers"].items()}


def inject_events(lab_directory, events, origin):
    faults = []
    for event in events:
        time.sleep(max(0, origin + event["at_ms"] / 1000 - time.time()))
        earliest = time.time()
        fields = {name: value for name, value in event.items() if name != "at_ms"}
        subprocess.run([POMONA, "--lab", lab_directory, "lab", "event", json.dumps(fields)], check=True,
                       stdout=sys.stderr)
        if event["type"] in FAULT_TYPES:
            faults.append(Fault(event, earliest, time.time()))
    return faults


def inject_faults(lab_directory, events, origin, host):
    """Inject the process faults of `host`, or the link faults if it is None, and return the Faults."""
    router_hosts = read_router_hosts(lab_directory)
    events_by_target = collections.defaultdict(list)
    for event in events:
        if event["type"] in (*FAULT_TYPES, "snapshot_disk") and router_hosts.get(event.get("router")) == host:
            events_by_target[event.get("router"), event.get("srlg"), event.get("link")].append(event)
    with ThreadPoolExecutor(len(events_by_target) + 1) as pool:
        results = [pool.submit(inject_events, lab_directory, target_events, origin)
                   for target_events in events_by_target.values()]
    time.sleep(START_TIMEOUT_S)  # The last router to be spawned may not have logged its start yet.
    return [date_start(fault, lab_directory) for result in results for fault in result.result()]


def record_calls(lab_directory, events, origin, writer_count):
    api = RecordingApi(lab_directory, make_record(lab_directory, events))
    workload_end = origin + events[-1]["at_ms"] / 1000
    with run_client(PromiseClient(api, events, origin), writer_count, workload_end - time.time()):
        time.sleep(max(0, workload_end - time.time()))
    read_final_state(api, workload_end)
    return api.record


def expand_host_fault(fault, router_hosts, links):
    """A cut or a repair of a host applies to the links that leave it, and any other fault to its routers."""
    if "host" not in fault.event:
        return [fault]
    routers = {router for router, host in router_hosts.items() if host == fault.event["host"]}
    if fault.event["type"] in ("cut", "repair"):
        targets = [{"link": link["name"]} for link in links if len({link["a"], link["b"]} & routers) == 1]
    else:
        targets = [{"router": router} for router in routers]
    return [fault._replace(event=fault.event | target) for target in targets]


def add_faults(record, lab_directory, faults):
    router_hosts = read_router_hosts(lab_directory)
    for fault in sorted(faults, key=lambda fault: fault.earliest):
        record.faults += expand_host_fault(fault, router_hosts, record.topology["links"])
        record.last_change = max(record.last_change, fault.latest)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab_directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    inject = commands.add_parser("inject", help="inject a workload's faults, and print a fault file")
    record = commands.add_parser("record", help="run the client until the workload's last event")
    check = commands.add_parser("check", help="check a record against the promises")
    for command in (inject, record):
        command.add_argument("workload_directory", type=Path)
        command.add_argument("origin", type=float)
    for command in (record, check):
        command.add_argument("record_file", type=Path)
    inject.add_argument("--host", help="inject this host's process faults instead of the link faults")
    record.add_argument("--writers", type=int, default=24, help="threads that write tunnels")
    check.add_argument("fault_files", type=Path, nargs="+")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.command == "check":
        record = pickle.loads(gzip.decompress(arguments.record_file.read_bytes()))
        lines = [line for path in arguments.fault_files for line in path.read_text().splitlines()]
        add_faults(record, arguments.lab_directory, [Fault(**json.loads(line)) for line in lines])
        return 1 if report_violations(record) else 0
    events = read_events(arguments.workload_directory)
    if arguments.command == "inject":
        for fault in inject_faults(arguments.lab_directory, events, arguments.origin, arguments.host):
            print(json.dumps(fault._asdict()))
    else:
        record = record_calls(arguments.lab_directory, events, arguments.origin, arguments.writers)
        arguments.record_file.write_bytes(gzip.compress(pickle.dumps(record), compresslevel=1))
    return 0


if __name__ == "__main__":
    sys.exit(main())

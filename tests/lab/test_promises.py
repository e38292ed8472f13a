"""The independent promise check on a small lab, and the proof that each of its rules can fail."""
import pytest

from lab_harness import make_link, make_ring, write_workload
from promise_client import record_run
from promise_hosts import expand_host_fault
from promise_record import Call, Fault, HopProbe, Record, TunnelView
from promise_rules import PromiseCheck

PATH = "/v1/tunnels/probe-1"


def make_events(at_ms, event_type, routers, **fields):
    return [{"at_ms": at_ms, "type": event_type, "router": router, **fields} for router in routers]


def test_promises_hold_through_faults_under_load(create_lab):
    lab = create_lab()
    topology = make_ring(6, capacity_mbps=100_000, delay_us=500)
    topology["links"] += [make_link(f"r{index}", f"r{index + 3}") for index in range(3)]
    routers = [router["name"] for router in topology["routers"]]
    tunnels = [(f"t{index}", routers[index % 6], routers[(index + 2) % 6], 100) for index in range(60)]
    workload = write_workload(lab.directory.with_name("workload"), topology, tunnels, [
        {"at_ms": 300, "type": "cut", "link": "r0_r1", "mode": "silent"},
        *make_events(1000, "kill_router", ["r2", "r3"]),
        *make_events(1500, "start_router", ["r2", "r3"], disk="empty"),
        {"at_ms": 3500, "type": "repair", "link": "r0_r1"},
        *make_events(3600, "pause_router", ["r4"]),
        *make_events(6200, "resume_router", ["r4"]),
        *make_events(8000, "kill_router", routers),
        *make_events(8200, "start_router", routers),
        {"at_ms": 11000, "type": "delete_tunnel", "name": "t0", "head_end": "r0"},
    ])

    record, run_status = record_run(lab.directory, workload, ["--base-port", lab.base_port], writer_count=4)

    check = PromiseCheck(record)
    assert check.violations == []
    assert run_status == 0
    assert check.figures["unwritten_tunnels"] == len(tunnels) - 1
    for figure in ("writes_with_status_201", "writes_with_status_412", "probed_hops", "ledger_reads",
                   "database_digest_reads", "downtimes_with_an_outage", "change_records", "label_paths",
                   "forwarding_changes"):
        assert check.figures[figure] > 0, figure


def make_view(version, name="probe-1", **fields):
    view = TunnelView(name, "r1", 10, str(version), version, "up", ("r0_r1",), 0, None)
    return view._replace(**fields)


def make_read(time, reply, path=PATH, router="r0"):
    return Call(router, "GET", path, None, None, time, time + 0.1, 404 if reply is None else 200, reply)


def make_write(time, version, status, if_match=None, code="timeout", duration=0.1):
    body = {"tail_end": "r1", "bandwidth_mbps": 10, "description": str(version)}
    reply = make_view(version) if status in (200, 201) else {"code": code, "message": "text"}
    return Call("r0", "PUT", PATH, body, if_match, time, time + duration, status, reply)


def check_record(**fields):
    record = Record(make_ring(reservable_mbps=100), **fields)
    return [promise for promise, _ in PromiseCheck(record).violations]


CREATION = make_write(1, 1, 201)
BROKEN_HISTORIES = {
    "lost_creation": ("P2", [CREATION, make_read(2, [], "/v1/tunnels")]),
    "lost_change": ("P2", [CREATION, make_write(2, 2, 200), make_read(3, make_view(1))]),
    "second_creation": ("P2", [CREATION, make_write(2, 2, 201)]),
    "undone_deletion": ("P2", [CREATION, Call("r0", "DELETE", PATH, sent=2, answered=2.1, status=204),
                               make_read(3, make_view(1))]),
    "uncommitted_entry": ("P2", [make_write(1, 1, 503), make_read(2, make_view(1)), make_read(3, None)]),
    "refusal_with_an_effect": ("P2", [make_write(1, 1, 409), make_read(2, make_view(1))]),
    "refusal_without_a_reason": ("P2", [make_write(1, 1, 409, code="")]),
    "needless_refusal": ("P2", [make_write(1, 1, 409, code="unreachable")]),
    "ignored_precondition": ("P2", [CREATION, make_write(2, 2, 200), make_write(3, 3, 200, if_match=1)]),
    "two_winners": ("P2", [CREATION, make_write(2, 2, 200, if_match=1), make_write(2, 3, 200, if_match=1)]),
    "wrong_mismatch": ("P2", [CREATION, make_write(2, 2, 412, if_match=1), make_read(3, make_view(1))]),
    "late_response": ("P2", [make_write(1, 1, 503, duration=6.5)]),
    "lost_initial_tunnel": ("P2", [make_read(1, [make_view(1, "t")], "/v1/tunnels"),
                                   make_read(2, [], "/v1/tunnels")]),
    "overbooking": ("P1", [make_read(1, {"r0_r1": (50, 50, 101)}, "/v1/links")]),
    "incomplete_path": ("P3", [make_read(1, [make_view(1, "t", path=("r3_r0",))], "/v1/tunnels")]),
    "down_without_a_reason": ("P3", [make_read(1, [make_view(1, "t", state="down")], "/v1/tunnels")]),
    "different_digests": ("P4", [make_read(1, {"topology_digest": router}, "/v1/status", router)
                                 for router in ("r0", "r1")]),
}


@pytest.mark.parametrize("promise, calls", BROKEN_HISTORIES.values(), ids=BROKEN_HISTORIES)
def test_broken_history_is_a_violation(promise, calls):
    assert check_record(calls=calls) == [promise]


@pytest.mark.parametrize("version", [1, 2])
def test_write_with_an_unknown_outcome_may_go_either_way(version):
    assert check_record(calls=[CREATION, make_write(2, 2, 503), make_read(3, make_view(version))]) == []


@pytest.mark.parametrize("read_time, expected", [(3.9, []), (4.1, ["P3"])])
def test_tunnel_may_be_up_on_a_cut_link_for_two_seconds(read_time, expected):
    faults = [Fault({"type": "cut", "link": "r0_r1"}, 2, 2)]
    assert check_record(calls=[CREATION, make_read(read_time, make_view(1))], faults=faults) == expected


def test_up_tunnel_without_a_reservation_is_a_violation():
    probe = HopProbe(make_read(1, make_view(1)), {"r0_r1": 0}, make_read(4, make_view(1)))
    assert check_record(hop_probes=[probe]) == ["P3"]


@pytest.mark.parametrize("event_type, field, expected_targets",
                         [("cut", "link", {"r1_r2", "r3_r0"}), ("kill_router", "router", {"r0", "r1"})])
def test_fault_of_a_host_applies_to_its_routers_or_its_external_links(event_type, field, expected_targets):
    router_hosts = {"r0": "h0", "r1": "h0", "r2": "h1", "r3": "h1"}
    fault = Fault({"type": event_type, "host": "h0"}, 1, 2)
    faults = expand_host_fault(fault, router_hosts, make_ring(4)["links"])
    assert {fault.event[field] for fault in faults} == expected_targets

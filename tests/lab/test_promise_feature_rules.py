"""Each rule of promise_feature_rules.py and promise_outage_rules.py detects an error in a correct record."""
import pytest

from lab_harness import make_link, make_topology
from promise_record import Call, Fault, Record, TunnelState, TunnelView
from promise_rules import PromiseCheck

DIRECT, VIA_C, VIA_D = ("a_b",), ("a_c", "c_b"), ("a_d", "d_b")
TUNNEL_PATH = "/v1/tunnels/probe-1"
AVAILABILITY_PATH = "/v1/availability?from_unix_us=1&to_unix_us=50000000"
FIELDS = {"tail_end": "b", "bandwidth_mbps": 10, "description": "1"}
FIRST_VIEW = TunnelView("probe-1", "b", 10, "1", 1, "up", DIRECT, 0, None, "standby", standby_path=VIA_C)
FINAL_VIEW = FIRST_VIEW._replace(path=VIA_C, standby_path=VIA_D)


def make_entry(in_label, out_link, out_label, tunnel="probe-1"):
    return {"head_end": "a", "tunnel": tunnel, "prefixes": [], "in_label": in_label, "out_link": out_link,
            "out_label": out_label}


def make_label_event(version, time, removed, entry):
    return {"version": version, "time_unix_us": time * 1e6, "removed": removed, "entry": entry}


def make_final_read(router, path, reply):
    return Call(router, "GET", path, sent=70, answered=70.1, status=200, reply=reply)


def make_correct_record():
    """A protected tunnel from a to b switches to its standby path after a cut at 20 s."""
    links = [make_link(*name.split("_"), srlgs=[]) for name in DIRECT + VIA_C + VIA_D]
    outage = {"name": "probe-1", "start_unix_us": 19_998_000, "end_unix_us": 20_500_000,
              "cause": "link_failure", "links": ["a_b"]}
    change = {"name": "probe-1", "action": "create", "time_unix_us": 10_050_000, "before": None,
              "after": FIELDS}
    row = {"name": "probe-1", "service_us": 40_000_000, "downtime_us": 502_000, "unknown_us": 0}
    calls = [Call("a", "PUT", TUNNEL_PATH, FIELDS, None, 10, 10.1, 201, FIRST_VIEW),
             make_final_read("a", "/v1/tunnels", [FINAL_VIEW]),
             make_final_read("a", "/v1/outages", {"outages": [outage], "unknown_periods": []}),
             make_final_read("a", AVAILABILITY_PATH, {"tunnels": [row]}),
             make_final_read("a", "/v1/changes", {"changes": [change]}),
             make_final_read("a", "/v1/forwarding", {"entries": [make_entry(0, "a_c", 16)]}),
             make_final_read("b", "/v1/forwarding", {"entries": [make_entry(17, "", 0)]}),
             make_final_read("c", "/v1/forwarding", {"entries": [make_entry(16, "c_b", 17)]})]
    faults = [Fault({"type": "cut", "link": "a_b"}, 20, 20), Fault({"type": "repair", "link": "a_b"}, 30, 30)]
    states = [TunnelState(10.05, "up", DIRECT, VIA_C), TunnelState(20.5, "up", VIA_C, (), "restoration")]
    documents = [{"boot_id": "1", "version": 1, "entries": []},
                 {"boot_id": "1", "events": [make_label_event(2, 10, False, make_entry(16, "c_b", 17))]}]
    return Record(make_topology(links), calls, faults, last_change=50,
                  tunnel_states={("a", "probe-1"): states}, forwarding_documents={"c": documents})


def get_reply(record, path, router="a"):
    return next(call.reply for call in record.calls if (call.router, call.path) == (router, path))


def get_outages(record):
    """Also removes the availability report, which would differ from the changed outages."""
    get_reply(record, AVAILABILITY_PATH)["tunnels"].clear()
    return get_reply(record, "/v1/outages")["outages"]


def get_changes(record):
    return get_reply(record, "/v1/changes")["changes"]


def get_states(record):
    return record.tunnel_states["a", "probe-1"]


def add_listing(record, *views):
    record.calls.append(Call("a", "GET", "/v1/tunnels", None, None, 25, 25.1, 200, list(views)))


def add_diverse_pair(record):
    view = TunnelView("probe-2", "b", 10, "1", 1, "up", VIA_C, 0, None, diverse_from="probe-1")
    add_listing(record, FINAL_VIEW, view)


def add_head_end_kill(record):
    record.faults += [Fault({"type": "kill_router", "router": "a"}, 40, 40),
                      Fault({"type": "start_router", "router": "a"}, 41, 41)]
    get_states(record).append(TunnelState(41.1, "up", VIA_C, (), "start"))


def add_label_reuse(record):
    record.forwarding_documents["c"][1]["events"] += [
        make_label_event(3, 11, True, make_entry(16, "c_b", 17)),
        make_label_event(4, 12, False, make_entry(16, "c_b", 22, "new"))]


def add_label_reuse_after_a_crash(record):
    record.forwarding_documents["c"] += [
        {"boot_id": "2", "version": 1, "entries": [make_entry(16, "c_b", 17, "new")]},
        {"boot_id": "2", "events": [make_label_event(2, 40, True, make_entry(16, "c_b", 17, "new"))]}]


def add_recorded_refusal(record):
    body = FIELDS | {"description": "2"}
    record.calls.append(Call("a", "PUT", TUNNEL_PATH, body, None, 9, 9.1, 409, {"code": "c", "message": "m"}))
    get_changes(record).insert(0, get_changes(record)[0] | {"after": body})
    get_changes(record)[1]["before"] = body


# The promise, a part of the violation's message, and the function that injects the error.
def declare_reported_downtime_unknown(record):
    record.tunnel_states["a", "probe-1"].insert(1, TunnelState(20.1, "down", (), (), "link_failure"))
    get_reply(record, "/v1/outages")["unknown_tunnel_periods"] = [get_outages(record).pop()]


def add_unknown_period_before_two_kills(record):
    for time in (40, 44):
        record.faults += [Fault({"type": "kill_router", "router": "a"}, time, time),
                          Fault({"type": "start_router", "router": "a"}, time + 1, time + 1)]
    get_reply(record, "/v1/outages")["unknown_periods"].append(
        {"start_unix_us": 30_000_000, "end_unix_us": 45_000_000})


INJECTED_ERRORS = {
    "shared_srlg": ("standby", "share", lambda record: [
        link["srlgs"].append("conduit") for link in record.topology["links"] if link["b"] == "b"]),
    "incomplete_standby": ("standby", "no simple standby", lambda record: add_listing(
        record, FINAL_VIEW._replace(standby_path=("a_d",)))),
    "no_standby_reason": ("standby", "neither", lambda record: add_listing(
        record, FINAL_VIEW._replace(standby_path=()))),
    "standby_on_a_cut_link": ("P3", "is up on a_b", lambda record: add_listing(
        record, FINAL_VIEW._replace(standby_path=DIRECT))),
    "missed_switchover": ("standby", "working standby", lambda record: get_states(record).insert(
        1, TunnelState(20.1, "down", (), (), "link_failure"))),
    "shared_link_of_partners": ("diversity", "share", add_diverse_pair),
    "failure_without_a_fault": ("restart", "no fault", lambda record: get_states(record).append(
        TunnelState(45, "up", VIA_D, (), "restoration"))),
    "lost_change": ("changes", "has records at the times []", lambda record: get_changes(record).clear()),
    "repeated_change": ("changes", "follows a record", lambda record: get_changes(record).extend(
        get_changes(record))),
    "change_at_a_wrong_time": ("changes", "[11.0]", lambda record: get_changes(record)[0].update(
        time_unix_us=11_000_000)),
    "recorded_refusal": ("changes", "409", add_recorded_refusal),
    "wrong_label": ("forwarding", "entry None at c", lambda record: get_reply(
        record, "/v1/forwarding")["entries"][0].update(out_label=99)),
    "leaked_label": ("forwarding", "no path uses", lambda record: get_reply(
        record, "/v1/forwarding", "b")["entries"].append(make_entry(30, "", 0, "deleted"))),
    "lost_forwarding_event": ("forwarding", "mirror", lambda record: record.forwarding_documents["c"].pop()),
    "label_reuse": ("forwarding", "released it", add_label_reuse),
    "label_reuse_after_a_crash": ("forwarding", "released it", add_label_reuse_after_a_crash),
    "missing_outage": ("outages", "no outage at 20.000", lambda record: get_outages(record).clear()),
    "late_outage_start": ("outages", "no outage at 20.000", lambda record: get_outages(record)[0].update(
        start_unix_us=20_005_000)),
    "early_outage_end": ("outages", "no outage at 20.200", lambda record: get_outages(record)[0].update(
        end_unix_us=20_200_000)),
    "late_outage_end": ("outages", "worked at 20.500", lambda record: get_outages(record)[0].update(
        end_unix_us=20_510_000)),
    "outage_of_a_working_tunnel": ("outages", "worked at 45", lambda record: get_outages(record).append(
        get_outages(record)[0] | {"start_unix_us": 45_000_000, "end_unix_us": 45_001_000, "links": []})),
    "wrong_link": ("outages", "a_d had no fault", lambda record: get_outages(record)[0].update(
        links=["a_d"])),
    "missing_head_end_outage": ("outages", "head-end's kill", add_head_end_kill),
    "needless_unknown_period": ("outages", "kept its disk", lambda record: get_reply(record, "/v1/outages")[
        "unknown_periods"].append({"start_unix_us": 15_000_000, "end_unix_us": 16_000_000})),
    "reported_downtime_as_unknown": ("outages", "of its down event", declare_reported_downtime_unknown),
    "unknown_period_long_before_two_kills": ("outages", "kept its disk", add_unknown_period_before_two_kills),
    "wrong_downtime": ("outages", "but reports", lambda record: get_reply(
        record, AVAILABILITY_PATH)["tunnels"][0].update(downtime_us=0)),
}


def test_correct_record_has_no_violation():
    assert PromiseCheck(make_correct_record()).violations == []


@pytest.mark.parametrize("expected_promise, expected_text, inject_error", INJECTED_ERRORS.values(),
                         ids=INJECTED_ERRORS)
def test_injected_error_is_a_violation(expected_promise, expected_text, inject_error):
    record = make_correct_record()
    inject_error(record)
    violations = PromiseCheck(record).violations
    assert any(expected_text in text for promise, text in violations if promise == expected_promise)

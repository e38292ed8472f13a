"""The rolling restart of docs/operations.md."""
import itertools

from lab_harness import make_link, make_topology

TRANSIT_ROUTERS = ["t1", "t2", "t3", "t4"]
EDGE_ROUTERS = ["west", "east", "stub"]


def make_ladder():
    """Two paths join west and east. Only t1 leads to stub."""
    pairs = [("west", "t1"), ("t1", "t2"), ("t2", "east"), ("west", "t3"), ("t3", "t4"), ("t4", "east"),
             ("t1", "t3"), ("t2", "t4"), ("t1", "stub")]
    return make_topology([make_link(a, b, delay_us=500) for a, b in pairs])


def list_tunnel_events(lab):
    pages = [lab.fetch(router, "events?after=0&kind=tunnel") for router in EDGE_ROUTERS]
    assert all(page["missed_count"] == 0 for page in pages)
    return [event for page in pages for event in page["events"]]


def test_only_the_tunnel_without_another_path_goes_down(create_lab):
    lab = create_lab(make_ladder())
    names = set()
    for (head_end, tail_end), index in itertools.product([("west", "east"), ("east", "west")], range(10)):
        names.add(lab.add_tunnel(head_end, f"{head_end}-{index}", tail_end, 800)["name"])
    lab.add_tunnel("west", "single-homed", "stub", 100)

    for router in TRANSIT_ROUTERS:
        drain = lab.run("drain", "router", router, "--wait", expected_status=1 if router == "t1" else 0)
        assert ("single-homed" in drain.stdout + drain.stderr) == (router == "t1")
        lab.run("lab", "kill", router)
        lab.run("lab", "start", router)
        lab.wait_until_ready(router)
        lab.run("check", "--wait")
        assert lab.fetch(router, "status")["drains"] == [{"kind": "router", "name": router}]
        lab.run("undrain", "router", router, "--wait")

    events = list_tunnel_events(lab)
    assert {event["name"] for event in events if event["cause"] == "drain"} == names
    assert {event["name"] for event in events if event["state"] != "up"} == {"single-homed"}
    assert {tunnel["state"] for tunnel in lab.run_json("tunnel", "list")["tunnels"]} == {"up"}

"""The HTTP API of real routers against docs/openapi.yaml."""
import json
import subprocess

import pytest

from lab_harness import POMONA, make_ring, wait_until
from openapi_client import DESCRIPTION, METHODS, OPERATIONS, CheckedClient, is_valid_request

TUNNEL = "/v1/tunnels/{name}"
REQUEST = {"tail_end": "r2", "bandwidth_mbps": 100}


@pytest.fixture
def client(ring):
    return CheckedClient(ring, "r0")


@pytest.mark.sanitized
def test_every_operation_matches_the_description(create_lab):
    topology = make_ring(srlgs=["duct"], admin_groups=["gold"])
    topology["links"][2].update(srlgs=["sea"], admin_groups=["red"])
    topology["links"][3].update(srlgs=["sea"])
    client = CheckedClient(create_lab(topology), "r0")

    def call(method, path, body=None, expected_status=200, **options):
        assert body is None or is_valid_request(method, path, body)
        return client.call(method, path, body, expected_status=expected_status, **options)

    full_request = {**REQUEST, "priority": 3, "max_delay_us": 5000, "max_hops": 2, "description": "é <b>",
                    "include_admin_groups": ["gold"], "exclude_admin_groups": ["red"], "diverse_from": "",
                    "explicit_hops": [{"router": "r1", "strict": True}], "exclude_srlgs": ["sea"],
                    "prefixes": ["192.0.2.0/24"]}
    assert call("POST", TUNNEL + "/preview", full_request, name="t")["path"] == ["r0_r1", "r1_r2"]
    assert call("GET", "/v1/tunnels") == {"tunnels": []}
    assert call("PUT", TUNNEL, full_request, 201, name="t").items() >= full_request.items()
    patched = call("PATCH", TUNNEL, {"max_hops": None}, name="t")
    assert patched.items() >= {**full_request, "max_hops": None}.items()
    assert call("GET", TUNNEL, name="t")["history"]
    assert [hop["router"] for hop in call("POST", TUNNEL + "/trace", name="t")["hops"]] == ["r0", "r1", "r2"]
    table = call("GET", "/v1/forwarding")
    assert [(row["action"], row["prefixes"]) for row in table["entries"]] == [("push", ["192.0.2.0/24"])]
    assert call("POST", "/v1/tunnel-batches", {"tunnels": [{"name": "u", **REQUEST}]})[0]["status"] == 201
    call("DELETE", TUNNEL, None, 204, name="u")
    call("PUT", "/v1/forwarding/acknowledgment", {"boot_id": table["boot_id"], "version": 2}, 204)
    call("PUT", "/v1/forwarding/acknowledgment", {"boot_id": table["boot_id"], "version": 3}, 409)
    call("PUT", "/v1/forwarding/switch", {"boot_id": table["boot_id"]}, 204)
    call("PUT", "/v1/forwarding/switch", {"boot_id": "0" * 16, "error": "no port"}, 409)
    call("DELETE", "/v1/forwarding/switch", None, 204)
    protected = call("PUT", TUNNEL, {**REQUEST, "protection": "standby"}, 201, name="p")
    assert call("POST", TUNNEL + "/switch", name="p")["path"] == protected["standby_path"]
    call("DELETE", TUNNEL, None, 204, name="p")
    call("POST", "/v1/reoptimize", None, 204)

    call("PUT", "/v1/loads", {"loads": [{"link": "r3_r0", "load_mbps": 7}], "expiry_ms": 600000}, 204)
    call("PUT", "/v1/links/{name}/load", {"load_mbps": 20000}, 204, name="r0_r1")
    call("PUT", "/v1/drains/{kind}/{name}", None, 204, kind="link", name="r3_r0")
    assert call("GET", "/v1/drains") == {"drains": [{"kind": "link", "name": "r3_r0"}]}
    links = {link["name"]: link for link in call("GET", "/v1/links")["links"]}
    assert links["r3_r0"]["load_mbps"] == 7 and links["r3_r0"]["drained"] and links["r0_r1"]["congested"]
    assert links["r0_r1"]["reservations"][0]["tunnel"] == "t"
    assert call("GET", "/v1/status")["ready"]
    call("DELETE", "/v1/drains/{kind}/{name}", None, 204, kind="link", name="r3_r0")
    assert len(call("GET", "/v1/database")["links"]) == 8
    assert {link["from"] for link in call("GET", "/v1/database", query="?origin=r2")["links"]} == {"r2"}
    assert len(call("GET", "/v1/routes")["routes"]) == 3
    routes = call("GET", "/v1/routes", query="?destination=r2")["routes"]
    assert [route["destination"] for route in routes] == ["r2"]

    call("PUT", "/v1/emulation", {"links": [{"link": "r0_r1", "state": "signal"}]}, 204)
    wait_until(lambda: call("GET", TUNNEL, name="t")["reason"])
    assert call("GET", "/v1/tunnels")["tunnels"][0]["last_path"] == ["r0_r1", "r1_r2"]
    call("PUT", "/v1/links/{name}/emulation", {"state": "up"}, 204, name="r0_r1")
    kinds = {event["kind"] for event in call("GET", "/v1/events")["events"]}
    assert kinds >= {"tunnel", "ledger", "adjacency", "congestion", "forwarding"}

    call("PUT", "/v1/drains/{kind}/{name}", {"reason": "works"}, 204, kind="srlg", name="duct")
    assert call("GET", "/v1/drains", query="?details=true")["drains"][0]["reason"] == "works"
    assert call("GET", "/v1/outages", query="?name=t&limit=5")["outages"][0]["srlgs"] == ["duct"]
    assert call("GET", "/v1/availability", query="?srlg=duct")["tunnels"][0]["outage_count"] == 1
    actions = {change["action"] for change in call("GET", "/v1/changes", query="?from_unix_us=1")["changes"]}
    assert actions == {"create", "update", "delete", "drain", "undrain"}

    call("POST", "/v1/reload", None, 204)
    call("POST", "/v1/recover", {"accept_data_loss": True}, 204)
    call("POST", "/v1/logs/{name}/erase", {"accept_data_loss": True}, 204, name="retired")
    call("GET", "/v1/ping", None, 204)
    call("GET", "/metrics")
    call("POST", "/v1/restart", None, 204)
    assert client.succeeded == set(OPERATIONS)


def test_each_path_allows_exactly_the_described_methods(client):
    for path, item in DESCRIPTION["paths"].items():
        response = client.send("OPTIONS", path.format(name="x", kind="link"))
        assert (response.status, json.load(response)["error"]["code"]) == (405, "method_not_allowed")
        assert set(response.headers["Allow"].lower().split(", ")) == (
            set(item) & set(METHODS) | ({"head"} if "get" in item else set()))
    assert json.load(client.send("GET", "/v1/tunnel"))["error"]["code"] == "unknown_endpoint"


def test_a_refusal_names_its_reason_and_keeps_the_tunnel(client):
    saved = client.call("PUT", TUNNEL, REQUEST, expected_status=201, name="t")
    error = client.call("PATCH", TUNNEL, {"bandwidth_mbps": 20000}, expected_status=409, name="t")["error"]
    assert error["code"] == "exceeds_capacity"
    shortages = {(link["requested_mbps"], link["available_mbps"]) for link in error["blocking_links"]}
    assert shortages == {(20000, 10000)}
    repeated = client.call("PUT", TUNNEL, REQUEST, expected_status=200, name="t")
    assert (repeated["revision"], repeated["path"]) == (saved["revision"], saved["path"])


def test_every_write_honors_if_match(client):
    client.call("PUT", TUNNEL, REQUEST, expected_status=201, name="t")
    stale = {"If-Match": client.last_headers["ETag"]}
    patched = client.call("PATCH", TUNNEL, {"priority": 1}, expected_status=200, headers=stale, name="t")
    for method, body in (("PUT", REQUEST), ("PATCH", {"priority": 2}), ("DELETE", None)):
        client.call(method, TUNNEL, body, expected_status=412, headers=stale, name="t")
        client.call(method, TUNNEL, body, expected_status=412, headers={"If-Match": '"0"'}, name="t")
        for headers in ({"If-Match": '"1", "2"'}, {"If-None-Match": '"1"'}, {"If-Range": '"1"'},
                        {"If-Unmodified-Since": "Sat, 29 Oct 1994 19:43:31 GMT"}):
            client.call(method, TUNNEL, body, expected_status=400, headers=headers, name="t")
    client.call("GET", TUNNEL, expected_status=412, headers=stale, name="t")
    client.call("POST", "/v1/tunnel-batches", {"tunnels": []}, expected_status=400, headers=stale)
    client.call("DELETE", TUNNEL, expected_status=204, headers={"If-Match": str(patched["revision"])},
                name="t")
    for method, body in (("GET", None), ("PATCH", {"priority": 2}), ("DELETE", None)):
        client.call(method, TUNNEL, body, expected_status=404, name="t")


def test_a_write_can_require_that_the_tunnel_exists_or_not(client):
    create_only, replace_only = {"If-None-Match": "*"}, {"If-Match": "*"}
    client.call("PUT", TUNNEL, REQUEST, expected_status=412, headers=replace_only, name="t")
    client.call("PUT", TUNNEL, REQUEST, expected_status=201, headers=create_only, name="t")
    client.call("PUT", TUNNEL, REQUEST | {"priority": 1}, expected_status=412, headers=create_only, name="t")
    client.call("PUT", TUNNEL, REQUEST | {"priority": 2}, expected_status=200, headers=replace_only, name="t")
    client.call("DELETE", TUNNEL, expected_status=400, headers=create_only, name="t")
    batch = {"tunnels": [{"name": name, **REQUEST, "expected_revision": 0} for name in "tuu"]}
    client.call("POST", "/v1/tunnel-batches", batch, expected_status=400, headers=create_only)
    lines = client.call("POST", "/v1/tunnel-batches", batch, expected_status=200)
    assert {line["index"]: line["status"] for line in lines} == {0: 412, 1: 201, 2: 412}
    assert client.call("GET", TUNNEL, expected_status=200, name="t")["priority"] == 2


def test_one_of_several_concurrent_additions_succeeds(create_lab):
    lab = create_lab(make_ring(delay_us=20_000))
    command = [POMONA, "--lab", lab.directory, "tunnel", "add", "r0/t", "--to", "r2", "--bandwidth"]
    processes = [subprocess.Popen([*command, str(bandwidth_mbps)]) for bandwidth_mbps in range(1, 9)]
    statuses = [process.wait() for process in processes]
    assert sorted(statuses) == [0] + [1] * 7
    assert lab.fetch("r0", "tunnels/t")["bandwidth_mbps"] == statuses.index(0) + 1


def test_the_body_of_a_get_can_be_sent_back_once(client):
    client.call("PUT", TUNNEL, REQUEST, expected_status=201, name="t")
    edited = client.call("GET", TUNNEL, expected_status=200, name="t") | {"bandwidth_mbps": 5}
    assert is_valid_request("PUT", TUNNEL, edited)
    client.call("PUT", TUNNEL, edited | {"colour": "red"}, expected_status=400, name="t")
    client.call("PUT", TUNNEL, edited, expected_status=400, name="other")
    assert client.call("PUT", TUNNEL, edited, expected_status=200, name="t")["bandwidth_mbps"] == 5
    client.call("PUT", TUNNEL, edited, expected_status=412, name="t")


def test_the_description_suits_client_generators():
    """They ignore the keywords beside a $ref, and make a property with a default a required one."""
    def check_node(node, is_parameter):
        if isinstance(node, dict):
            assert "$ref" not in node or set(node) <= {"$ref", "description"}, node
            assert is_parameter or "type" not in node or "default" not in node, node
            for key, child in node.items():
                check_node(child, is_parameter or key == "parameters")
        elif isinstance(node, list):
            for child in node:
                check_node(child, is_parameter)

    check_node(DESCRIPTION, False)


@pytest.mark.sanitized
def test_an_invalid_request_names_the_cause_and_saves_nothing(client):
    for fields, cause in (({"colour": "red"}, "colour"), ({"bandwidth_mbps": "100"}, "bandwidth_mbps"),
                          ({"bandwidth_mbps": 1.5}, "whole number"), ({"bandwidth_mbps": 0}, "bandwidth"),
                          ({"bandwidth_mbps": 2 ** 64}, "range"), ({"priority": 8}, "priority"),
                          ({"priority": 2 ** 32}, "priority"), ({"max_delay_us": -1}, "max_delay_us"),
                          ({"tail_end": None}, "tail_end"), ({"exclude_srlgs": "duct"}, "exclude_srlgs"),
                          ({"explicit_hops": [{"router": "r1", "loose": True}]}, "explicit_hops[0]")):
        assert not is_valid_request("PUT", TUNNEL, REQUEST | fields)
        response = client.call("PUT", TUNNEL, REQUEST | fields, expected_status=400, name="t")
        assert cause in response["error"]["message"]
    for body, cause in ((b"", "invalid JSON"), (b"[]", "object"), (b'{"tail_end": "\xff"}', "UTF-8"),
                        (b"[" * 100000, "nested"), (b'{"priority": 1, "priority": 2}', "twice")):
        assert cause in client.call("PUT", TUNNEL, body, expected_status=400, name="t")["error"]["message"]
    for name in ("-t", "a%2Fb", "%ff%00", "t" * 65):
        client.call("PUT", TUNNEL, REQUEST, expected_status=400, name=name)
    for query in ("?after=-1", "?after=x", "?afer=1", "?kind=link", "?follow=1", "?batch_ms=60001"):
        client.call("GET", "/v1/events", expected_status=400, query=query)
    client.call("POST", "/v1/recover", {"accept_data_loss": False}, expected_status=400)
    assert client.call("GET", "/v1/tunnels", expected_status=200) == {"tunnels": []}


def test_the_description_and_the_router_agree_on_the_partner_of_a_preview(client):
    for partner, expected_status in ((REQUEST, 200), ({"tail_end": "r2"}, 400), ({"bandwidth_mbps": 1}, 400),
                                     (REQUEST | {"colour": "red"}, 400)):
        body = REQUEST | {"diverse_from": "primary", "partner": partner}
        assert is_valid_request("POST", TUNNEL + "/preview", body) == (expected_status == 200)
        client.call("POST", TUNNEL + "/preview", body, expected_status=expected_status, name="backup")


def test_loads_apply_all_or_none_and_expire(ring, client):
    def set_loads(second_load, expected_status, **fields):
        client.call("PUT", "/v1/loads", {"loads": [{"link": "r0_r1", "load_mbps": 5}, second_load], **fields},
                    expected_status=expected_status)

    set_loads({"link": "r1_r2", "load_mbps": 5}, 404)
    set_loads({"link": "r3_r0", "load_mbps": -5}, 400)
    set_loads({"link": "r3_r0", "load_mbps": 5}, 400, expiry_ms=2 ** 62)
    assert ring.fetch_link("r0", "r0_r1")["load_mbps"] == 0
    set_loads({"link": "r3_r0", "load_mbps": 5}, 204)
    set_loads({"link": "r3_r0", "load_mbps": 5}, 204, expiry_ms=100)
    wait_until(lambda: ring.fetch_link("r0", "r0_r1")["load_mbps"] == 0)


def test_a_batch_answers_every_tunnel_by_itself(ring, client):
    tunnels = [{"name": f"t{index}", "tail_end": "r2", "bandwidth_mbps": 1} for index in range(600)]
    tunnels += [{"name": "large", "tail_end": "r2", "bandwidth_mbps": 20000}, {"name": "invalid"}, 7]
    lines = client.call("POST", "/v1/tunnel-batches", {"tunnels": tunnels}, expected_status=200)
    lines.sort(key=lambda line: line["index"])
    assert [line["status"] for line in lines] == [201] * 600 + [409, 400, 400]
    assert len(ring.fetch("r0", "tunnels")["tunnels"]) == 600
    assert client.call("POST", "/v1/tunnel-batches", {"tunnels": []}, expected_status=200) == []
    client.call("POST", "/v1/tunnel-batches", {"tunnels": [{}] * 20001}, expected_status=413)
    client.call("POST", "/v1/tunnel-batches", {"tunnel": []}, expected_status=400)


def test_following_events_starts_at_once_and_filters(ring, client):
    stream = client.send("GET", "/v1/events?follow=true&kind=tunnel%2Calarm&after=99999999")
    assert json.loads(stream.readline())["events"] == []
    ring.add_tunnel("r0", "t", "r2", 100)
    page = json.loads(stream.readline())
    assert [(event["name"], event["state"]) for event in page["events"]] == [("t", "up")]


def test_a_cursor_of_an_earlier_boot_reports_a_gap(ring):
    ring.add_tunnel("r0", "t", "r2", 100)
    page = ring.fetch("r0", "events")
    cursor = f"events?after={page['last_number']}&boot_id={page['boot_id']}"
    assert ring.call_api("r0", "DELETE", "/v1/tunnels/t")[0] == 204
    assert ring.fetch("r0", cursor)["missed_count"] == 0
    ring.run("lab", "kill", "r0")
    ring.run("lab", "start", "r0")
    ring.wait_until_ready("r0")
    assert ring.fetch("r0", cursor)["missed_count"] > 0


def test_an_invalid_configuration_is_reported_and_changes_nothing(ring, client):
    with ring.get_config_path("r0").open("a") as config:
        config.write("\nmetrik = 5\n")
    assert "metrik" in client.call("POST", "/v1/reload", expected_status=400)["error"]["message"]
    assert ring.fetch("r0", "status")["up_link_count"] == 2


def test_metrics_pass_promtool_and_show_the_state(ring, client):
    ring.add_tunnel("r0", "t", "r1", 800)
    text = client.call("GET", "/metrics", expected_status=200)
    check = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert check.returncode == 0, check.stdout + check.stderr
    samples = {name: float(value) for name, value in
               (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))}
    assert samples['pomona_tunnels{state="up"}'] == 1
    assert samples['pomona_link_reserved_bytes_per_second{link="r0_r1",neighbor="r1"}'] == 1e8
    assert samples['pomona_replica_connected{replica="r1"}'] == 1
    assert samples["pomona_topology_digest"] == int(ring.fetch("r0", "status")["topology_digest"][:12], 16)


def test_a_restore_takes_its_path_and_is_saved_even_if_it_does_not_fit(client):
    on_path = {**REQUEST, "restore": {"path": ["r3_r0", "r2_r3"]}}
    too_large = {"tunnels": [{**REQUEST, "name": "large", "bandwidth_mbps": 1_000_000, "restore": {}}]}
    assert is_valid_request("PUT", TUNNEL, on_path)
    assert is_valid_request("POST", "/v1/tunnel-batches", too_large)

    assert client.call("PUT", TUNNEL, on_path, expected_status=201, name="t")["path"] == ["r3_r0", "r2_r3"]
    assert client.call("POST", "/v1/tunnel-batches", too_large, expected_status=200)[0]["status"] == 201
    large = client.call("GET", TUNNEL, expected_status=200, name="large")
    assert large["reason"]["code"] == "exceeds_capacity"

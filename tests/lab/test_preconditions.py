"""Tunnel commands beside other clients, and with lost responses."""
import itertools
import json
import os
import subprocess

import pytest

from api_proxy import serve_api_proxies
from lab_harness import POMONA, make_link, make_topology, run_pomona, wait_until
from test_import_export import list_tunnels, write_table

ADD_BOTH = ("tunnel", "add", "r0/video", "--to", "r1", "--bandwidth", "5G", "--max-hops", 1,
            "--bidirectional")
PAIR_ROWS = "first,r0,r2,1,7,second\nsecond,r0,r2,1,7,first\n"


def run_with_hooks(lab, hooks, *arguments, expected_status):
    """Return the JSON output. `hooks[router, method](forward_request)` handles the first such request."""
    def handle_request(request, forward_request):
        hook = hooks.pop((request.router, request.method), None)
        return hook(forward_request) if hook else forward_request()

    with serve_api_proxies(lab, handle_request) as inventory:
        result = run_pomona("--inventory", inventory, "--json", *arguments, expected_status=expected_status)
    assert not hooks
    return json.loads(result.stdout)


def call_before_request(action):
    def handle_request(forward_request):
        action()
        return forward_request()
    return handle_request


def drop_response(forward_request):
    forward_request()


def test_an_argument_never_gets_another_meaning(ring, tmp_path):
    ring.add_tunnel("r0", "saved", "r1", 10)
    before = list_tunnels(ring)
    add = ("tunnel", "add", "r0/new", "--to", "r1", "--bandwidth", 1)
    for arguments in (*(("tunnel", "delete", "r0/saved", "--if-revision", revision)
                        for revision in (-1, 2**64 - 1, 10**31)),
                      ("events", "r0", "--after", -1),
                      ("status", "--api-timeout", "nan"),
                      ("apply", write_table(tmp_path, "new,r0,r1,1\n"), "--prune", "--refused", "--dry-run"),
                      (*add, "--description", "--dry-run"),
                      (*add, "--description", "Z\udcfcrich")):
        ring.run(*arguments, expected_status=2, cwd=tmp_path)
    assert ring.run("tunnel", "delete", "r0/saved", "--if-revision", 0, expected_status=None).returncode
    assert list_tunnels(ring) == before
    assert ring.run_json(*add, "--description=--dry-run", "--max-hops", "none")["description"] == "--dry-run"


def test_a_failed_write_of_the_output_fails_the_command(ring):
    with open("/dev/full", "w") as full_disk:
        for arguments in (["tunnel", "list"], ["--json", "status"], ["--help"]):
            result = subprocess.run([POMONA, "--lab", ring.directory, *arguments], stdout=full_disk,
                                    stderr=subprocess.PIPE, text=True, timeout=60)
            assert result.returncode == 1 and "standard output" in result.stderr


def test_following_events_ends_when_the_output_fails(ring):
    bandwidths = itertools.count(1)
    command = [POMONA, "--lab", ring.directory, "events", "--follow"]
    with open("/dev/full", "w") as full_disk, subprocess.Popen(command, stdout=full_disk) as follower:
        try:
            assert wait_until(lambda: ring.add_tunnel("r0", "t", "r1", next(bandwidths)) and follower.poll())
        finally:
            follower.kill()
    assert follower.returncode == 1


def test_bidirectional_add_keeps_what_a_concurrent_repeat_acknowledged(ring):
    hooks = {("r1", "PUT"): call_before_request(lambda: ring.run(*ADD_BOTH))}
    run_with_hooks(ring, hooks, *ADD_BOTH, expected_status=0)
    assert set(list_tunnels(ring)) == {"r0/video", "r1/video"}


def test_bidirectional_rollback_is_undone_if_a_repeat_succeeded_before_it(ring):
    def repeat_with_free_bandwidth():
        ring.run("tunnel", "delete", "r1/filler")
        ring.run(*ADD_BOTH)

    ring.add_tunnel("r1", "filler", "r0", 8000)
    hooks = {("r0", "DELETE"): call_before_request(repeat_with_free_bandwidth)}
    run_with_hooks(ring, hooks, *ADD_BOTH, expected_status=0)
    assert set(list_tunnels(ring)) == {"r0/video", "r1/video"}


def test_bidirectional_repeat_notices_the_rollback_of_another_run(ring):
    ring.run(*ADD_BOTH[:-1])
    hooks = {("r1", "PUT"): call_before_request(lambda: ring.run("tunnel", "delete", "r0/video"))}
    run_with_hooks(ring, hooks, *ADD_BOTH, expected_status=0)
    assert set(list_tunnels(ring)) == {"r0/video", "r1/video"}


def test_bidirectional_repeat_says_that_the_forward_direction_remains(ring):
    ring.add_tunnel("r1", "filler", "r0", 8000)
    run_with_hooks(ring, {("r1", "PUT"): drop_response}, *ADD_BOTH, expected_status=1)
    errors = ring.run(*ADD_BOTH, expected_status=1).stderr
    assert "rolled back" not in errors and "pomona tunnel delete r0/video" in errors
    assert "r0/video" in list_tunnels(ring)


@pytest.mark.parametrize("source", ["backup", "backup/tunnels.csv"])
def test_apply_with_all_columns_keeps_a_concurrent_change(ring, tmp_path, source):
    ring.add_tunnel("r0", "video", "r1", 10)
    ring.run("export", tmp_path / "backup")
    ring.add_tunnel("r0", "video", "r1", 20)
    hooks = {("r0", "POST"): call_before_request(lambda: ring.add_tunnel("r0", "video", "r1", 30))}
    assert run_with_hooks(ring, hooks, "apply", tmp_path / source, expected_status=1)["refused"] == 1
    assert list_tunnels(ring)["r0/video"]["bandwidth_mbps"] == 30


def test_prune_keeps_a_tunnel_that_was_replaced_meanwhile(ring, tmp_path):
    ring.add_tunnel("r0", "spare", "r1", 10)
    hooks = {("r0", "DELETE"): call_before_request(lambda: ring.add_tunnel("r0", "spare", "r3", 30))}
    table = write_table(tmp_path, "new,r1,r2,1\n")
    assert run_with_hooks(ring, hooks, "apply", table, "--prune", "--yes", expected_status=1)["deleted"] == 0
    assert list_tunnels(ring)["r0/spare"]["tail_end"] == "r3"


@pytest.mark.parametrize("bandwidth_mbps", [1, 30])
def test_apply_of_a_mutual_pair_keeps_a_concurrent_tunnel(ring, tmp_path, bandwidth_mbps):
    add_first = call_before_request(lambda: ring.add_tunnel("r0", "first", "r2", bandwidth_mbps))
    hooks = {("r0", "POST"): add_first}
    result = run_with_hooks(ring, hooks, "apply", write_table(tmp_path, PAIR_ROWS), expected_status=1)
    tunnel = list_tunnels(ring)["r0/first"]
    assert result["changes"][0]["outcome"] == "refused"
    assert tunnel["bandwidth_mbps"] == bandwidth_mbps and not tunnel["diverse_from"]


def test_apply_completes_a_mutual_pair_after_a_lost_response(ring, tmp_path):
    table = write_table(tmp_path, PAIR_ROWS)
    result = run_with_hooks(ring, {("r0", "POST"): drop_response}, "apply", table, expected_status=0)
    assert result["created"] == 2 and list_tunnels(ring)["r0/first"]["diverse_from"] == "second"


def test_apply_leaves_no_tunnel_of_a_refused_pair(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("r0", "r1"), make_link("r1", "r2")]))
    assert lab.run_json("apply", write_table(tmp_path, PAIR_ROWS), expected_status=1)["refused"] == 2
    assert not list_tunnels(lab)


def test_apply_does_not_call_a_write_without_response_refused(ring, tmp_path):
    def drop_write_responses(request, forward_request):
        return forward_request() if request.method == "GET" else drop_response(forward_request)

    table = write_table(tmp_path, "new,r0,r1,1\n")
    with serve_api_proxies(ring, drop_write_responses) as inventory:
        result = run_pomona("--inventory", inventory, "--json", "apply", table, expected_status=1)
    assert [change["outcome"] for change in json.loads(result.stdout)["changes"]] == ["unknown"]


def test_apply_does_not_deny_the_tunnels_of_a_silent_head_end(ring, tmp_path):
    ring.add_tunnel("r0", "first", "r2", 1)
    ring.run("lab", "kill", "r0")
    table = write_table(tmp_path, "second,r0,r2,1,7,first\nother,r1,r2,1\n")
    result = ring.run_json("apply", table, expected_status=1)
    assert [entry["router"] for entry in result["unanswered"]] == ["r0"]
    assert [change["outcome"] for change in result["changes"]] == ["refused", "created"]


def test_apply_names_the_routers_that_the_inventory_lacks(ring, tmp_path):
    inventory = ring.read_inventory()
    del inventory["routers"][3]
    path = tmp_path / "inventory.json"
    path.touch(mode=0o600)
    path.write_text(json.dumps(inventory))
    apply = ("--inventory", path, "--json", "apply", write_table(tmp_path, "new,r0,r1,1\n"))
    run_pomona(*apply)
    assert "not in the inventory" in run_pomona(*apply, "--prune", "--yes", expected_status=1).stdout
    write_table(tmp_path, "new,r3,r1,1\n")
    assert json.loads(run_pomona(*apply, expected_status=1).stdout)["refused"] == 1


def test_apply_does_not_wait_for_silent_routers_in_turn(ring, tmp_path):
    awaited_requests = []

    def answer_only_as_r3(request, forward_request):
        if request.router == "r3":
            return forward_request()
        if request.path != "/v1/ping":
            awaited_requests.append((request.router, request.path.split("?")[0]))

    with serve_api_proxies(ring, answer_only_as_r3) as inventory:
        run_pomona("--inventory", inventory, "apply", write_table(tmp_path, "t,r3,r0,1\n"), expected_status=1)
    assert "r3/t" in list_tunnels(ring)
    assert {request for request in awaited_requests if request[1] != "/v1/links"} == {("r0", "/v1/database")}


def test_repeated_add_accepts_its_own_late_write(ring):
    result = run_with_hooks(ring, {("r0", "PUT"): lambda forward_request: None}, *ADD_BOTH, expected_status=1)
    assert "the outcome is unknown" in result["error"]["message"]
    hooks = {("r0", "PUT"): call_before_request(lambda: ring.run(*ADD_BOTH[:-1]))}
    run_with_hooks(ring, hooks, *ADD_BOTH, expected_status=0)
    assert set(list_tunnels(ring)) == {"r0/video", "r1/video"}


def test_apply_does_not_confirm_a_tunnel_whose_deletion_is_pending(ring, tmp_path):
    ring.add_tunnel("r0", "video", "r1", 1)
    for router in ("r2", "r3"):
        ring.run("lab", "pause", router)
    assert ring.call_api("r0", "DELETE", "/v1/tunnels/video")[0] == 503
    table = write_table(tmp_path, "video,r0,r1,1\n")
    result = run_pomona("--api", ring.get_router("r0")["api"], "--api-timeout", 1, "apply", table,
                        env={**os.environ, "POMONA_TOKEN": ring.read_inventory()["token"]},
                        expected_status=None)
    for router in ("r2", "r3"):
        ring.run("lab", "resume", router)
    later_write = {"tail_end": "r1", "bandwidth_mbps": 1}
    wait_until(lambda: ring.call_api("r0", "PUT", "/v1/tunnels/later", later_write)[0] in (200, 201))
    assert result.returncode == 1 or ring.call_api("r0", "GET", "/v1/tunnels/video")[0] == 200

"""`events --follow` and `check` while routers fail and clients write."""
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from lab_harness import POMONA, make_link, make_topology, wait_until


def test_failure_to_follow_is_a_json_document(ring):
    ring.run("lab", "kill", "r0")
    assert "r0" in ring.run_json("events", "r0", "--follow", expected_status=1)["error"]["message"]


def test_follower_reconnects_after_a_refusal(ring, tmp_path):
    def restart_router():
        ring.run("lab", "kill", "r0")
        ring.run("lab", "start", "r0")

    def is_followed(name):
        ring.add_tunnel("r0", name, "r1", 100)
        ring.call_api("r0", "DELETE", f"/v1/tunnels/{name}")
        return json.dumps(name) in output_path.read_text()

    config_path, output_path = ring.get_config_path("r0"), tmp_path / "output"
    config_text = config_path.read_text()
    command = [POMONA, "--lab", ring.directory, "--json", "events", "--follow"]
    with open(output_path, "w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            wait_until(lambda: is_followed("before"))
            config_path.write_text(config_text.replace("admin.token", "network.key"))
            restart_router()
            wait_until(lambda: "token" in output_path.read_text())
            config_path.write_text(config_text)
            restart_router()
            ring.wait_until_ready("r0")
            wait_until(lambda: is_followed("after"))
        finally:
            process.kill()


def test_check_takes_repeated_setups_of_one_name_for_no_leak(create_lab):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c", delay_us=150_000)]))
    is_finished = threading.Event()

    def write_probes(name):
        while not is_finished.is_set():
            lab.add_tunnel("a", name, "c", 10)
            assert lab.call_api("a", "DELETE", f"/v1/tunnels/{name}")[0] == 204

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_probes, f"probe{index}") for index in range(4)]
        try:
            wait_until(lambda: lab.fetch_link("b", "b_c")["reservations"])
            lab.run("check")
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()

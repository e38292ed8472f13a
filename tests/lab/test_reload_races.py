"""A reload undoes no later command, and confirms nothing that a start would undo."""
import time
from concurrent.futures import ThreadPoolExecutor

from lab_harness import make_link, make_topology, wait_until


def test_slow_reload_keeps_a_repair_that_follows_its_start(create_lab):
    """The reload of `a` waits until the distant head-end has moved its tunnel."""
    lab = create_lab(make_topology([make_link("h", "a", delay_us=150_000),
                                    make_link("a", "b", capacity_mbps=1000),
                                    make_link("a", "c"), make_link("c", "b"), make_link("a", "d")]))
    lab.add_tunnel("h", "t", "b", 700)
    lab.run("lab", "cut", "link", "a_d")
    path = lab.directory / "routers/a/pomonad.toml"
    path.write_text(path.read_text().replace("reservable_mbps = 1000\n", "reservable_mbps = 500\n"))
    with ThreadPoolExecutor(1) as executor:
        reload = executor.submit(lab.call_api, "a", "POST", "/v1/reload")
        time.sleep(0.1)
        lab.run("lab", "repair", "link", "a_d")
        assert reload.result()[0] == 204
    wait_until(lambda: lab.fetch_link("a", "a_d")["state"] == "up")


def test_reload_fails_while_it_cannot_delete_the_kept_configuration(ring):
    record_path = ring.directory / "routers/r0/data/refused-reload.toml"
    (record_path / "obstacle").mkdir(parents=True)
    status, body = ring.call_api("r0", "POST", "/v1/reload")
    assert status == 503 and "a start would return" in str(body)
    (record_path / "obstacle").rmdir()
    assert ring.call_api("r0", "POST", "/v1/reload")[0] == 204

"""The dashboard, in a real browser, shows nothing as current that is not."""
import concurrent.futures
import http.server
import json
import threading
import time

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

import test_dashboard
from api_proxy import serve_api_proxies
from dashboard_browser import serve_dashboard
from lab_harness import make_link, make_ring, make_topology, wait_until
from test_dashboard import search_for, send_request

url, browser, page = test_dashboard.url, test_dashboard.browser, test_dashboard.page


@pytest.fixture
def lab(create_lab):
    """A ring whose links r0_r1 and r2_r3 are in the SRLG "river"."""
    topology = make_ring()
    for link in topology["links"][::2]:
        link["srlgs"] = ["river"]
    return create_lab(topology)


def write_inventory(path, inventory):
    path.write_text(json.dumps(inventory))
    path.chmod(0o600)
    return path


def test_a_search_follows_the_tunnels(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000, max_hops=1)
    lab.add_tunnel("r2", "voice", "r3", 1000, max_hops=1)
    search_for(page, "state:down")
    page.wait_for_text("#details", "Nothing matches")
    lab.run("lab", "cut", "river")
    page.wait_for_text("#details", "r0/video" + "1G" + "down" + "r2/voice")
    page.follow_link("#overview", "1 down")
    page.wait_for_text("#details", "r0/video" + "1G" + "down" + "As of")
    lab.run("lab", "repair", "river")
    page.wait_for_text("#details", "Nothing matches")


def test_a_search_for_down_tunnels_checks_its_router(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000, max_hops=1)
    lab.run("lab", "cut", "river")
    for query, text in (("state:down r9", "There is no router r9"), ("state:down R0", "r0/video")):
        search_for(page, query)
        page.wait_for_text("#details", text)


def test_a_router_without_quorum_keeps_its_tunnels(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    for router in ("r2", "r3"):
        lab.run("lab", "kill", router)
    page.wait_for_text("#routers", "0 / 4")
    page.wait_for_text("#tunnels", "1 / 1")
    search_for(page, "vid")
    page.wait_for_text("#details", "r0/video")
    page.follow_link("#overview", "r0")
    page.wait_for_text("#details", "Tunnels" + "video")


def test_the_legend_matches_the_figures_after_back(lab, page):
    lab.add_tunnel("r0", "video", "r1", 2000)
    lab.run("lab", "load", "r0_r1", "r0", "5G")
    page.find_element(By.XPATH, "//label[.='Load']").click()
    page.wait_for_text("#overview", "r0_r1" + "50%")
    page.get("about:blank")
    page.back()
    measure = page.find_element(By.CSS_SELECTOR, "#legend :checked").get_attribute("value")
    page.wait_for_text("#overview", "r0_r1" + {"load": "50%", "reserved": "20%"}[measure])


def test_a_tunnel_shows_its_own_direction(lab, page):
    lab.add_tunnel("r0", "video", "r1", 300)
    lab.add_tunnel("r1", "bulk", "r0", 9000)
    page.wait_for_text("#overview", "90%")
    search_for(page, "r0/video")
    page.wait_for_text("#details", "Path" + "r0_r1" + "3%")


def test_a_search_neither_hides_nor_invents_a_tunnel(lab, page):
    lab.add_tunnel("r0", "river", "r1", 1000)
    page.wait_for_text("#tunnels", "1 / 1")
    for query, text in (("r0/riv", "r0/river"), ("r0/river/x", "Nothing matches"), ("river", "r0/river")):
        search_for(page, query)
        wait_until(lambda: page.get_text("#details h2") == query + "×")
        page.wait_for_text("#details", text)


def test_a_change_of_the_inventory_ends_a_pending_call(lab, reserve_ports, tmp_path):
    inventory = lab.read_inventory()
    path = write_inventory(tmp_path / "inventory.json", inventory)
    lab.run("lab", "pause", "r0")
    with (serve_dashboard("--inventory", path, "--port", reserve_ports()) as address,
          concurrent.futures.ThreadPoolExecutor() as executor):
        call = executor.submit(send_request, address, "/api/routers/r0/tunnels")
        time.sleep(0.5)
        write_inventory(path, inventory | {"routers": inventory["routers"][:2]})
        send_request(address, "/api/network")
        assert call.result()[0].status == 502


def test_a_router_that_falls_silent_between_two_calls_has_no_status(lab, reserve_ports):
    def handle_request(request, forward_request):
        return None if request.router == "r0" and request.path.startswith("/v1/links") else forward_request()

    with (serve_api_proxies(lab, handle_request) as path,
          serve_dashboard("--inventory", path, "--port", reserve_ports()) as address):
        router = json.loads(send_request(address, "/api/network")[1])["routers"][0]
    assert (router["name"], router["refused"], router.get("status")) == ("r0", False, None)


def test_a_router_that_the_inventory_lacks_makes_the_totals_incomplete(lab, browser, reserve_ports, tmp_path):
    inventory = lab.read_inventory()
    path = write_inventory(tmp_path / "inventory.json", inventory | {"routers": inventory["routers"][:3]})
    with serve_dashboard("--inventory", path, "--port", reserve_ports()) as address:
        browser.get(address)
        browser.wait_for_text("#routers", "3 / 4")
        browser.wait_for_text("#tunnels", "incomplete")
        browser.wait_for_text("#overview", "r3" + "it is not in the inventory")


def test_dead_routers_hide_no_cut_and_no_drain(lab, page):
    lab.run("drain", "router", "r2")
    page.wait_for_text("#overview", "Drains" + "r2")
    lab.run("lab", "cut", "river")
    for router in ("r2", "r3"):
        lab.run("lab", "kill", router)
    page.wait_for_text("#overview", "Cut SRLGs" + "river" + "1 down, 1 unknown")
    page.wait_for_text("#overview", "Drains" + "r2" + "router, last known")


def test_a_removed_link_does_not_return(lab, page):
    lab.run("lab", "apply", lab.write_topology(make_topology(make_ring()["links"][:3])))
    page.wait_for_text("#links", "3 / 3")
    for router in ("r0", "r3"):
        lab.run("lab", "kill", router)
    page.wait_for_text("#links", "1 / 3")


def test_an_error_response_is_not_called_silence(lab, browser, reserve_ports, tmp_path):
    class OverloadedRouter(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            error = {"error": {"code": "overloaded", "message": "short of CPU time"}}
            status, body = (200, lab.fetch("r0", "status")) if self.path == "/v1/status" else (503, error)
            self.send_response(status)
            self.send_header("Retry-After", "1")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), OverloadedRouter) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        inventory = lab.read_inventory() | {"token": "wrong-token-0123456789"}
        inventory["routers"][0]["api"] = f"http://127.0.0.1:{server.server_port}"
        path = write_inventory(tmp_path / "inventory.json", inventory)
        with serve_dashboard("--inventory", path, "--port", reserve_ports()) as address:
            browser.get(address)
            browser.wait_for_text("#overview", "Routers with API errors" + "r0" + "short of CPU time" + "r1")
            browser.wait_for_text("#overview", "token")
            browser.wait_for_text("#routers", "1 / 4")
        server.shutdown()


def test_a_total_without_a_dead_router_is_a_lower_bound(network, browser, reserve_ports):
    network.deploy(make_ring())
    assert network.get_router("r0")["api"].startswith("https:")
    network.run("check", "--wait", "--all-up")
    network.add_tunnel("r0", "video", "r1", 1000)
    network.stop_routers("r2")
    inventory_path = network.directory / "inventory.json"
    with serve_dashboard("--inventory", inventory_path, "--port", reserve_ports()) as address:
        browser.get(address)
        browser.wait_for_text("#tunnels", "1 / at least 1 incomplete")
        search_for(browser, "video")
        browser.wait_for_text("#details", "Without the tunnels of these routers" + "r2")


def test_a_tooltip_follows_a_cut(create_lab, reserve_ports, browser):
    topology = make_topology([make_link("west", "east")])
    for router, degrees in zip(topology["routers"], (-10, 10)):
        router.update(latitude=degrees, longitude=degrees)
    lab = create_lab(topology)
    lab.add_tunnel("west", "video", "east", 5000)
    with serve_dashboard("--lab", lab.directory, "--port", reserve_ports()) as address:
        browser.get(address)
        browser.wait_for_text("#routers", "2 / 2")
        ActionChains(browser).move_to_element(browser.find_element(By.ID, "map")).perform()
        browser.wait_for_text("#tooltip", "from west: 50%")
        lab.run("lab", "cut", "west_east")
        browser.wait_for_text("#tooltip", "west_east: down")
        browser.wait_for_text("#tooltip", "from west: 0%")

"""`pomona dashboard` in a real browser, and its server under other requests."""
import http.client
import json
import urllib.parse

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from dashboard_browser import Browser, serve_dashboard, serve_stallable_proxy
from lab_harness import make_link, make_ring, make_topology, wait_until

FULL_COLOR = "ffe066"
DOWN_COLOR = "ff4d6a"
CONGESTED_COLOR = "ff8a3d"
SELECTED_COLOR = "ffffff"
STANDBY_COLOR = "5cc8ff"


@pytest.fixture
def lab(create_lab):
    """A ring without coordinates, whose link r0_r1 is in the SRLG "river"."""
    topology = make_ring()
    topology["links"][0]["srlgs"] = ["river"]
    return create_lab(topology)


@pytest.fixture
def url(lab, reserve_ports):
    with serve_dashboard("--lab", lab.directory, "--port", reserve_ports()) as address:
        yield address


@pytest.fixture
def browser():
    with Browser() as instance:
        yield instance


@pytest.fixture
def page(browser, url):
    browser.get(url)
    browser.wait_for_text("#routers", "4 / 4")
    yield browser
    messages = browser.get_log("browser")
    assert [entry for entry in messages if entry["source"] not in ("network", "rendering")] == []


def search_for(page, query):
    field = page.find_element(By.NAME, "query")
    field.clear()
    field.send_keys(query, Keys.ENTER)


def send_request(url, path, method="GET", **headers):
    """Return the response and its body. The request has the page's key unless `headers` replace it."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=30)
    key = parts.fragment.removeprefix("key=")
    connection.request(method, path, headers={"Authorization": f"Bearer {key}", **headers})
    response = connection.getresponse()
    body = response.read().decode()
    connection.close()
    return response, body


def test_map_follows_reservations_load_and_cuts(lab, page):
    assert page.count_pixels(FULL_COLOR) == page.count_pixels(DOWN_COLOR) == 0
    lab.add_tunnel("r2", "bulk", "r3", 9600)
    page.wait_for_text("#overview", "r2_r3" + "96%")
    wait_until(lambda: page.count_pixels(FULL_COLOR) + page.count_pixels(CONGESTED_COLOR) > 100)

    lab.run("lab", "load", "r1_r2", "r2", "5G")
    page.find_element(By.XPATH, "//label[.='Load']").click()
    page.wait_for_text("#overview", "r1_r2" + "50%")

    lab.run("lab", "cut", "river")
    page.wait_for_text("#links", "3 / 4")
    page.wait_for_text("#overview", "Cut SRLGs" + "river")
    wait_until(lambda: page.count_pixels(DOWN_COLOR) > 50)
    lab.run("lab", "repair", "river")
    wait_until(lambda: page.count_pixels(DOWN_COLOR) == 0)


def test_selected_tunnel_shows_its_path_history_and_reason(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    search_for(page, "r0/video")
    page.wait_for_text("#details", "Path" + "r0_r1")
    wait_until(lambda: page.count_pixels(SELECTED_COLOR) > 500)

    lab.run("lab", "cut", "river")
    page.wait_for_text("#details", "Path" + "r3_r0")
    page.wait_for_text(".history", "restoration")

    lab.run("lab", "cut", "r2_r3")
    page.wait_for_text("#tunnels", "0 / 1")
    page.wait_for_text("#agreement", "2 / 4")
    page.follow_link("#overview", "r0")
    page.follow_link("#details", "video")
    page.wait_for_text("#details", "Last path")
    page.wait_for_text("#details", "Reason" + lab.fetch("r0", "tunnels/video")["reason"]["code"])


def test_protected_tunnel_shows_both_paths_or_why_it_has_one(lab, page):
    lab.add_tunnel("r0", "bank", "r1", 1000, protection="standby")
    search_for(page, "r0/bank")
    page.wait_for_text("#details", "Standby path" + "r3_r0")
    wait_until(lambda: min(page.count_pixels(SELECTED_COLOR), page.count_pixels(STANDBY_COLOR)) > 500)

    lab.run("lab", "cut", "r2_r3")
    page.wait_for_text("#details", "would share link r0_r1")
    wait_until(lambda: page.count_pixels(STANDBY_COLOR) == 0)
    page.follow_link("#overview", "1 missing")
    page.wait_for_text("#details", "Matching tunnels" + "r0/bank")


def test_description_stays_text(lab, page):
    description = '<img src="missing" onerror="document.title = 1"><b>&amp;</b></p>'
    lab.add_tunnel("r0", "video", "r1", 1000, description=description)
    search_for(page, "r0/video")
    page.wait_for_text("#description", description)
    assert page.find_elements(By.CSS_SELECTOR, "#details img, #details b") == []
    assert page.title == "Pomona"


def test_paused_router_does_not_stop_the_updates(lab, page):
    lab.run("lab", "pause", "r2")
    page.wait_for_text("#overview", "r2" + "no answer")
    page.wait_for_text("#links", "2 / 4")
    lab.run("lab", "resume", "r2")
    page.wait_for_text("#links", "4 / 4")


def test_stalled_connection_marks_the_page_stale_until_it_recovers(lab, url, browser, reserve_ports):
    with serve_stallable_proxy(url, reserve_ports()) as (proxy_url, is_forwarding):
        browser.get(proxy_url)
        browser.wait_for_text("#links", "4 / 4")
        browser.wait_for_text("#age", "updated")
        is_forwarding.clear()
        lab.run("lab", "cut", "river")
        wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "body.stale"), timeout_s=10)
        assert "out of date" in browser.find_element(By.ID, "connection-error").text
        is_forwarding.set()
        browser.wait_for_text("#links", "3 / 4")
        wait_until(lambda: not browser.find_elements(By.CSS_SELECTOR, "body.stale"))


def test_dead_router_is_one_fault_and_makes_totals_incomplete(lab, page):
    lab.add_tunnel("r0", "video", "r2", 1000)
    page.wait_for_text("#tunnels", "1 / 1")
    lab.run("lab", "kill", "r0")
    page.wait_for_text("#overview", "Dead routers" + "r0")
    page.wait_for_text("#tunnels", "0 / 1 incomplete")
    assert "Cut SRLGs" not in page.get_text("#overview") and "Down links" not in page.get_text("#overview")
    lab.run("lab", "down")
    for total in ("#links", "#tunnels", "#congested", "#agreement", "#databases"):
        page.wait_for_text(total, "unknown")


def test_added_and_removed_routers_are_followed(lab, page):
    topology = make_topology([*make_ring()["links"], make_link("r0", "new")])
    lab.run("lab", "apply", lab.write_topology(topology))
    page.wait_for_text("#routers", "5 / 5")
    lab.run("lab", "kill", "new")
    page.wait_for_text("#overview", "Dead routers" + "new")
    lab.run("lab", "start", "new")
    lab.wait_until_ready("new")
    lab.run("lab", "apply", lab.write_topology(make_ring()))
    page.wait_for_text("#routers", "4 / 4")


def test_tunnel_of_a_paused_head_end_is_never_shown_as_current(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.add_tunnel("r2", "voice", "r3", 1000)
    search_for(page, "r0/video")
    page.wait_for_text("#details", "Path" + "r0_r1")
    lab.run("lab", "pause", "r0")
    wait_until(lambda: page.find_elements(By.CSS_SELECTOR, "#details.stale")
               or "unknown" in page.get_text("#details"), timeout_s=8)
    search_for(page, "r2/voice")
    page.wait_for_text("#details", "Path" + "r2_r3")
    lab.run("lab", "pause", "r2")
    search_for(page, "r2/other")
    wait_until(lambda: "r2/other" in page.get_text("#details h2"), timeout_s=5)
    assert "Path" not in page.get_text("#details")


def test_search_finds_parts_of_names_and_long_lists_open(lab, page):
    for index in range(17):
        lab.add_tunnel("r0", f"Video{index}", "r1", 100 - index)
    page.wait_for_text("#tunnels", "17 / 17")
    search_for(page, "video16")
    page.follow_link("#details", "r0/Video16")
    page.follow_link("#details", "r0_r1")
    page.wait_for_text("#details", "and 2 more")
    page.find_element(By.CSS_SELECTOR, "#details button").click()
    page.wait_for_text("#details", "r0/Video16")

    lab.run("drain", "srlg", "river")
    page.wait_for_text("#overview", "Drains" + "river" + "srlg")
    lab.run("lab", "kill", "r1")
    page.follow_link("#overview", "17 down")
    page.wait_for_text("#details", "r0/Video0" + "100M" + "down")


def test_wrong_key_and_unknown_name_are_explained(page, url):
    search_for(page, "r9")
    page.wait_for_text("#details", "Nothing matches")
    page.get(url + "0")
    page.wait_for_text("#connection-error", "access key")


def test_click_selects_the_router_at_its_coordinates(create_lab, reserve_ports, browser):
    topology = make_topology([make_link("west", "center"), make_link("center", "east")])
    for router, degrees in zip(topology["routers"], (-10, 0, 10)):
        router.update(latitude=degrees, longitude=degrees)
    with serve_dashboard("--lab", create_lab(topology).directory, "--port", reserve_ports()) as url:
        browser.get(url)
        browser.wait_for_text("#routers", "3 / 3")
        canvas = browser.find_element(By.ID, "map")
        for offset, name in ((0, "center"), (100, "center_east"), (-100, "west_center")):
            ActionChains(browser).move_to_element_with_offset(canvas, offset, -offset).click().perform()
            wait_until(lambda: browser.get_text("#details h2") == name + "×", description=name)


@pytest.mark.sanitized
def test_server_is_read_only_and_keeps_the_api_token(lab, url):
    lab.add_tunnel("r0", "video", "r1", 1000)
    inventory = lab.read_inventory()
    for path in ("/", "/main.js", "/api/topology", "/api/network", "/api/routers/r0/links",
                 "/api/routers/r0/tunnels", "/api/routers/r0/tunnels/video"):
        response, body = send_request(url, path)
        assert response.status == 200, path
        assert "default-src 'none'" in response.headers["Content-Security-Policy"]
        for token in (inventory["token"], inventory["read_only_token"]):
            assert token not in url + str(response.headers) + body

    assert send_request(url, "/api/routers/r0/tunnels/video", "DELETE")[0].status == 405
    assert send_request(url, "/api/network", Authorization="")[0].status == 401
    assert send_request(url, "/api/network", Host="dashboard.example")[0].status == 403
    assert send_request(url, "/api/network", Host="localhost:9000")[0].status == 200
    assert send_request(url, "/api/routers/r9/links")[0].status == 502
    for path in ("/missing.js", "/api", "/api/routers/r0", "/api/routers/r0/database"):
        assert send_request(url, path)[0].status == 404, path
    assert send_request(url, "/api/routers/r0/tunnels/video%2Ftrace")[0].status == 400
    assert lab.fetch("r0", "tunnels/video")["state"] == "up"


def test_inventory_alone_is_enough(lab, reserve_ports):
    with serve_dashboard("--inventory", lab.directory / "inventory.json", "--port", reserve_ports()) as url:
        assert json.loads(send_request(url, "/api/topology")[1])["routers"] == []
        routers = json.loads(send_request(url, "/api/network")[1])["routers"]
        assert [router["name"] for router in routers] == ["r0", "r1", "r2", "r3"]

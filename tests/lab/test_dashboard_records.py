"""The dashboard's outages, changes and timeline, in a real browser."""
import json
import socket
import time

from selenium.webdriver.common.by import By

import test_dashboard
from dashboard_browser import serve_dashboard
from test_dashboard import search_for

lab, url, browser, page = test_dashboard.lab, test_dashboard.url, test_dashboard.browser, test_dashboard.page

MARKUP = '<img src="x" onerror="document.title=1"><b>Acme</b>'


def test_a_tunnel_shows_its_customer_outages_and_changes_as_text(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.run("tunnel", "set", "r0/video", "--bandwidth", "2G", "--customer", MARKUP)
    search_for(page, "acme")
    page.wait_for_text("#details", MARKUP)
    page.follow_link("#details", "r0/video")
    page.wait_for_text("#outages", "None recorded.")
    assert "Customer" + MARKUP in page.get_text("#details")
    for text in ("update by admin", "bandwidth: 1G → 2G", f"customer: none → {MARKUP}", "create by admin"):
        assert text in page.get_text("#changes")

    lab.run("lab", "cut", "river")
    page.wait_for_text("#outages", "link_failure r0_r1")
    lab.run("lab", "cut", "r3_r0")
    page.wait_for_text("#outages", "ongoing")
    assert page.find_elements(By.CSS_SELECTOR, "#details img, #details b") == []


def test_the_timeline_draws_each_failure_and_names_a_silent_head_end(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.add_tunnel("r1", "voice", "r0", 500)
    page.follow_link("#overview", "Failures of the last day")
    page.wait_for_text("#details", "No outage is recorded.")
    lab.run("lab", "cut", "river")
    page.wait_for_text("#details .failure", "2 tunnels, 1.5G" + "median")
    assert "river r0_r1" in page.get_text("#details .failure")
    top, curve_top = page.execute_script("""return [".curve .grid", ".curve .line"]
        .map((selector) => document.querySelector(selector).getBBox().y)""")
    assert curve_top == top

    page.click_point(page.get_center("#timeline .mark"))
    page.wait_for_text("#details", "All failures")
    lab.run("lab", "kill", "r1")
    page.wait_for_text("#details", "r1 did not answer")
    page.follow_link("#details", "All failures")
    page.wait_for_text("#details", "1 still down")


def test_the_timeline_shows_a_cut_soon_after_a_router_has_hung(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.run("lab", "pause", "r2")
    page.follow_link("#overview", "Failures of the last day")
    time.sleep(5)
    lab.run("lab", "resume", "r2")
    page.wait_for_text("#details", "No outage is recorded.")
    lab.run("lab", "cut", "river")
    page.wait_for_text("#details .failure", "1 tunnel, 1G")


def test_the_timeline_has_a_head_end_that_follows_many_silent_ones(lab, reserve_ports, browser, tmp_path):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.run("lab", "cut", "river")
    inventory = lab.read_inventory()
    with socket.create_server(("127.0.0.1", 0), backlog=1000) as silent_server:
        api = f"http://127.0.0.1:{silent_server.getsockname()[1]}"
        inventory["routers"][:0] = [{"name": f"a{index}", "api": api} for index in range(70)]
        (tmp_path / "inventory.json").write_text(json.dumps(inventory))
        with serve_dashboard("--inventory", tmp_path / "inventory.json", "--port", reserve_ports()) as url:
            browser.get(url + "&failures=day")
            browser.wait_for_text("#details", "As of")
            assert "70 head-ends did not answer" in browser.get_text("#details")
            assert "1 tunnel, 1G" in browser.get_text("#details .failure")


def test_a_deleted_tunnel_says_so_and_a_reused_name_marks_its_outages(lab, page):
    for name in ("cust-1", "cust-10"):
        lab.run("tunnel", "add", f"r0/{name}", "--to", "r1", "--bandwidth", "2500M", "--customer", "Acme")
    lab.run("tunnel", "set", "r0/cust-1", "--bandwidth", "2504M")
    lab.run("lab", "cut", "river")
    search_for(page, "r0/cust-1")
    page.wait_for_text("#outages", "link_failure")
    assert "2.5G → 2.504G" in page.get_text("#changes")

    lab.run("tunnel", "delete", "r0/cust-1")
    page.wait_for_text("#details", "The tunnel was deleted.")
    lab.run("tunnel", "add", "r0/cust-1", "--to", "r1", "--bandwidth", "1G", "--customer", "Acme Labs")
    page.wait_for_text("#outages", "Of an earlier tunnel with this name" + "Customer: Acme")

    search_for(page, "r0/cust-10")
    page.wait_for_text("#details", "CustomerAcmeTail-end")
    page.follow_link("#details", "Acme")
    page.wait_for_text("#details", "Matching tunnels")
    assert "Acme Labs" not in page.get_text("#details")
    search_for(page, "Customer:Acme Labs")
    page.wait_for_text("#details", "Acme Labs1G")


def test_a_phone_shows_the_tapped_row_and_keeps_a_map_when_turned(lab, page):
    page.emulate_phone()
    page.execute_script("document.querySelector('#overview').style.paddingTop = '1500px'; scrollTo(0, 1e6)")
    page.tap_element("#overview table a")
    page.wait_for_text("#details", "State")
    top_px = page.execute_script("return document.querySelector('#details').getBoundingClientRect().top")
    assert 0 <= top_px < 400

    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                         {"width": 667, "height": 375, "deviceScaleFactor": 1, "mobile": True})
    assert page.execute_script("return document.querySelector('#map').clientHeight") > 250

"""The dashboard under taps, clicks and searches, in a real browser."""
import datetime
import re
import time

import pytest
from selenium.webdriver.common.by import By

import test_dashboard
from dashboard_browser import serve_dashboard
from lab_harness import make_link, make_topology, wait_until
from test_dashboard import CONGESTED_COLOR, DOWN_COLOR, search_for

url, browser, page = test_dashboard.url, test_dashboard.browser, test_dashboard.page

EMPTY_COLOR = "23395d"


@pytest.fixture
def lab(create_lab):
    """r0 and r1 share a site. Two parallel links cross the center of the map from r1 to r2."""
    topology = make_topology([
        make_link("r0", "r1"), make_link("r1", "r2", name="twin_a", delay_us=1000, srlgs=["river"]),
        make_link("r2", "r1", name="twin_b", delay_us=7000, metric=1000), make_link("r2", "r3")])
    for router, longitude in zip(topology["routers"], (-10, -10, 8, 10)):
        router.update(latitude=0, longitude=longitude)
    return create_lab(topology)


def get_title(page):
    return page.get_text("#details h2").removesuffix("×")


def read_time(text):
    """Return the Unix time of the first timestamp in `text`."""
    [timestamp] = re.search(r"(\d{4}-[-\d]+ [:.\d]+Z)", text).groups()
    return datetime.datetime.fromisoformat(timestamp).timestamp()


def test_taps_open_and_close_the_panel_and_stop_no_update(lab, page):
    lab.add_tunnel("r1", "video", "r2", 1000, max_delay_us=2000)
    page.emulate_phone()
    search_for(page, "vid")
    page.wait_for_text("#details", "r1/video")
    page.tap_element("#details td a")
    page.wait_for_text("#details", "State" + "up")
    lab.run("lab", "cut", "river")
    page.wait_for_text("#details", "State" + "down")
    page.tap_element("#details h2 a")
    wait_until(lambda: page.get_text("#details") == "", timeout_s=10)
    lab.run("lab", "repair", "river")
    wait_until(lambda: "river" not in page.get_text("#overview"))


def test_a_press_that_never_ends_only_delays_updates(lab, page):
    lab.add_tunnel("r1", "video", "r2", 1000, max_delay_us=2000)
    search_for(page, "r1/video")
    page.wait_for_text("#details", "State" + "up")
    page.send_mouse_event("mousePressed", page.get_center("#details h2 a"))
    lab.run("lab", "cut", "river")
    page.wait_for_text("#details", "State" + "down")


@pytest.mark.parametrize("down_link, up_link", [("twin_a", "twin_b"), ("twin_b", "twin_a")])
def test_each_of_two_parallel_links_can_be_selected(lab, page, down_link, up_link):
    lab.run("lab", "cut", "link", down_link)
    center_x = page.get_center("#map")["x"]

    def find_central_pixels(color):
        return [point for point in page.find_pixels(color) if abs(point["x"] - center_x) < 20]

    down_points = wait_until(lambda: find_central_pixels(DOWN_COLOR))
    up_points = find_central_pixels(EMPTY_COLOR)
    page.click_point(down_points[0])
    page.wait_for_text("#details", f"{down_link}×" + "State" + "down")
    page.wait_for_text("#details", "Parallel links" + up_link)
    page.click_point(up_points[0])
    page.wait_for_text("#details", f"{up_link}×" + "State" + "up")


def test_a_congested_link_inside_a_site_is_marked_and_can_be_selected(lab, page):
    lab.add_tunnel("r0", "video", "r1", 1000)
    lab.run("lab", "load", "r0_r1", "r0", "10G")
    wait_until(lambda: page.count_pixels(CONGESTED_COLOR) > 80)
    page.click_point(page.find_pixels(CONGESTED_COLOR)[0])
    wait_until(lambda: get_title(page) == "r0_r1")


def test_a_double_click_keeps_the_selection(page):
    search_for(page, "river")
    point = wait_until(lambda: page.find_pixels(EMPTY_COLOR))[0]
    for click_interval_s in (0, 0.45):
        page.click_point(point)
        time.sleep(click_interval_s)
        page.click_point(point, click_count=2)
        time.sleep(0.5)
        assert get_title(page) == "river"
    page.click_point(point)
    wait_until(lambda: get_title(page) != "river")


def test_the_total_leads_to_a_down_tunnel_with_its_delay_and_utc_times(lab, page):
    page.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
    lab.add_tunnel("r1", "video", "r2", 1000, max_delay_us=2000)
    lab.run("lab", "cut", "river")
    page.follow_link("#tunnels", "0 / 1")
    page.wait_for_text("#details", "state:down×" + "Matching tunnels")
    assert read_time(page.get_text("#details")) == pytest.approx(time.time(), abs=600)
    page.follow_link("#details", "r1/video")
    page.wait_for_text("#details", "Blocking links" + "twin_b" + "max_delay: adds 7 ms")
    assert "Delay bound" + "2 ms" in page.get_text("#details")
    assert "requested" not in page.get_text("#details")
    assert read_time(page.get_text(".history")) == pytest.approx(time.time(), abs=600)


def test_a_search_ranks_an_equal_name_first_and_reads_descriptions(lab, page):
    for head_end, name in (("r0", "a-twin"), ("r0", "twin-2"), ("r1", "Twin"), ("r3", "twin")):
        lab.add_tunnel(head_end, name, "r2", 10)
    lab.add_tunnel("r0", "a", "r2", 10, description="Lease of the TWIN Cities")
    page.wait_for_text("#tunnels", "5 / 5")
    search_for(page, "twin")
    page.wait_for_text("#details", "Lease of the TWIN Cities")
    names = [link.text for link in page.find_elements(By.CSS_SELECTOR, "#details td a")]
    assert names == ["r3/twin", "r1/Twin", "r0/twin-2", "r0/a-twin", "r0/a", "twin_a", "twin_b"]


def test_an_incomplete_result_says_so_first(lab, page):
    lab.run("lab", "kill", "r3")
    page.wait_for_text("#routers", "3 / 4")
    search_for(page, "absent")
    page.wait_for_text("#details", "absent×" + "Incomplete: the tunnels of r3 could not be read")
    assert "Nothing matches" not in page.get_text("#details")
    search_for(page, "r2_r3")
    page.follow_link("#details", "r2_r3")
    page.wait_for_text("#details", "r2_r3×" + "Incomplete: the direction from r3")


def test_a_search_without_the_server_is_gray_at_once_and_has_the_old_time(lab, browser, reserve_ports):
    with serve_dashboard("--lab", lab.directory, "--port", reserve_ports()) as address:
        browser.get(address)
        browser.wait_for_text("#routers", "4 / 4")
    browser.wait_for_text("#connection-error", "does not answer")
    stop_time = time.time()
    search_for(browser, "twin")
    script = """const { className, textContent } = document.getElementById("details");
                return textContent.includes("twin_a") && [className, textContent];"""
    class_name, text = wait_until(lambda: browser.execute_script(script))
    assert class_name == "stale"
    assert read_time(text) < stop_time

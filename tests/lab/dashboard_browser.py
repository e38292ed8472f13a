"""Runs `pomona dashboard`, and a headless Chromium that shows it."""
import contextlib
import os
import select
import shutil
import socket
import socketserver
import subprocess
import threading
import urllib.parse

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from lab_harness import POMONA, wait_until

CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                  "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
                  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1600,1000"]

FIND_PIXELS_SCRIPT = """
    const canvas = document.getElementById("map");
    const { buffer } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data;
    const [color] = new Uint32Array(new Uint8Array([...arguments[0], 255]).buffer);
    const { left, top } = canvas.getBoundingClientRect();
    const points = [];
    new Uint32Array(buffer).forEach((pixel, index) => pixel === color &&
        points.push({ x: left + index % canvas.width, y: top + Math.floor(index / canvas.width) }));
    return points;"""


@contextlib.contextmanager
def serve_dashboard(*arguments):
    """Yield the URL that the command prints. `arguments` select the network and the port."""
    command = [POMONA, "dashboard", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            yield server.stdout.readline().strip()
        finally:
            server.terminate()
    assert server.returncode == 0


@contextlib.contextmanager
def serve_stallable_proxy(url, port):
    """Yield `url` through a TCP proxy on `port`, and an Event. The proxy forwards only while it is set."""
    parts = urllib.parse.urlsplit(url)
    is_forwarding = threading.Event()
    is_forwarding.set()

    def forward_connection(client, *_):
        with contextlib.suppress(OSError), socket.create_connection((parts.hostname, parts.port)) as server:
            peers = {client: server, server: client}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                is_forwarding.wait()
                peers[source].sendall(data)

    class Proxy(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Proxy(("127.0.0.1", port), forward_connection) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield parts._replace(netloc=f"127.0.0.1:{port}").geturl(), is_forwarding
        finally:
            is_forwarding.set()
            proxy.shutdown()


class Browser(webdriver.Chrome):
    """Resolves no host name, so a page that needs more than the dashboard fails."""

    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        super().__init__(options=options, service=Service(shutil.which("chromedriver")))

    def get_text(self, selector):
        """Read in one step, because the page may replace the element at any time."""
        return self.execute_script("return document.querySelector(arguments[0])?.textContent ?? ''", selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in self.get_text(selector), description=f"{selector} shows {text!r}")

    def follow_link(self, selector, text):
        script = """const link = [...document.querySelectorAll(arguments[0] + " a")]
                        .find((candidate) => candidate.textContent === arguments[1]);
                    link?.click();
                    return Boolean(link);"""
        wait_until(lambda: self.execute_script(script, selector, text), description=f"a link to {text}")

    def emulate_phone(self):
        metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})

    def get_center(self, selector):
        """Scroll the element into view, and return its center in the viewport."""
        script = """const element = document.querySelector(arguments[0]);
                    element.scrollIntoView({ block: "center" });
                    const { x, y, width, height } = element.getBoundingClientRect();
                    return { x: x + width / 2, y: y + height / 2 };"""
        return self.execute_script(script, selector)

    def tap_element(self, selector):
        for event_type, points in (("touchStart", [self.get_center(selector)]), ("touchEnd", [])):
            self.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": points})

    def send_mouse_event(self, event_type, point, click_count=1):
        self.execute_cdp_cmd("Input.dispatchMouseEvent",
                             {"type": event_type, "button": "left", "clickCount": click_count, **point})

    def click_point(self, point, click_count=1):
        for event_type in ("mousePressed", "mouseReleased"):
            self.send_mouse_event(event_type, point, click_count)

    def find_pixels(self, color):
        """Return the positions in the viewport of the map's pixels that have exactly `color`."""
        return self.execute_script(FIND_PIXELS_SCRIPT, list(bytes.fromhex(color)))

    def count_pixels(self, color):
        return len(self.find_pixels(color))

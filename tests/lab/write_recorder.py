"""Clients that write at every router, and compare each read with the writes that were acknowledged."""
import collections
import contextlib
import http.client
import itertools
import random
import threading

TUNNEL_COUNT = 40
DRAIN = "drain"


@contextlib.contextmanager
def write_continuously(lab):
    """Resize tunnels of r0 to r3 in a ring, without a pause, until the block ends."""
    router_count = len(lab.read_inventory()["routers"])
    is_done = threading.Event()

    def write_tunnels(index):
        for count in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            lab.call_api(f"r{index}", "PUT", f"/v1/tunnels/hot{count % 3}",
                         {"tail_end": f"r{(index + 2) % router_count}", "bandwidth_mbps": 1 + count % 97})

    writers = [threading.Thread(target=write_tunnels, args=[index]) for index in range(4)]
    for writer in writers:
        writer.start()
    try:
        yield
    finally:
        is_done.set()
        for writer in writers:
            writer.join()


class RouterClient:
    """The only writer of one router's tunnels and of its drain. It has one call outstanding at a time."""

    def __init__(self, network, router, tail_ends):
        self.network, self.router, self.tail_ends = network, router, tail_ends
        # By key: the last certain value, then those of later writes with an unknown outcome. None is absent.
        self.candidates = collections.defaultdict(lambda: [None])
        self.versions = itertools.count()
        self.last_revision = 0
        self.acknowledged_count = 0
        self.violations = []

    def call_api(self, method, resource, body=None):
        try:
            return self.network.call_api(self.router, method, f"/v1/{resource}", body)
        except (OSError, http.client.HTTPException):
            return None, None

    def record_read(self, key, value):
        candidates = self.candidates[key]
        if value not in candidates:
            self.violations.append(f"{self.router}/{key} is {value}, expected one of {candidates}")
            candidates.append(value)
        del candidates[:candidates.index(value)]

    def check_saved_state(self):
        """Return whether the router has answered both reads."""
        status, body = self.call_api("GET", "tunnels")
        if status != 200:
            return False
        saved = {tunnel["name"]: tunnel["description"] for tunnel in body["tunnels"]}
        for key in (saved.keys() | self.candidates.keys()) - {DRAIN}:
            self.record_read(key, saved.get(key))
        status, body = self.call_api("GET", "drains")
        if status == 200:
            self.record_read(DRAIN, True if body["drains"] else None)
        return status == 200

    def write_random_key(self):
        key = random.choice([DRAIN, *(f"t{index}" for index in range(TUNNEL_COUNT))])
        resource = f"drains/router/{self.router}" if key == DRAIN else f"tunnels/{key}"
        if self.candidates[key][-1] is not None and random.random() < 0.5:
            value = None
            status, body = self.call_api("DELETE", resource)
        elif key == DRAIN:
            value = True
            status, body = self.call_api("PUT", resource)
        else:
            value = f"version {next(self.versions)} ".ljust(200, "x")  # Spreads a copy over several pages.
            # A write to a stopped tail-end would wait for a path, so the client prefers running ones.
            running = [name for name in self.tail_ends if name in self.network.processes]
            status, body = self.call_api("PUT", resource, {"tail_end": (running or self.tail_ends)[0],
                                                           "bandwidth_mbps": 1, "description": value})
        if status in (200, 201, 204):
            self.acknowledged_count += 1
            self.candidates[key] = [value]
        elif status in (None, 503):
            self.candidates[key].append(value)
        if status in (200, 201):
            if body["revision"] <= self.last_revision:
                self.violations.append(f"{self.router}/{key} has the reused revision {body['revision']}")
            self.last_revision = body["revision"]


class WriteRecorder:
    """Runs a RouterClient for each of `routers`. Leaving the context checks the record."""

    def __init__(self, network, routers):
        self.clients = {router: RouterClient(network, router, [name for name in routers if name != router])
                        for router in routers}
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.run_client, args=[client])
                        for client in self.clients.values()]

    def run_client(self, client):
        try:
            while not self.stop_event.wait(0.02):
                if client.check_saved_state():
                    client.write_random_key()
        except Exception as error:
            client.violations.append(f"the client of {client.router} raised {error!r}")

    def get_acknowledged_count(self, router):
        return self.clients[router].acknowledged_count

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, exception_type, *exception):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        for client in self.clients.values():
            assert exception_type or client.check_saved_state(), f"{client.router} does not answer"
        assert [message for client in self.clients.values() for message in client.violations] == []

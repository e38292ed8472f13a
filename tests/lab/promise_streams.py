"""Follows the routers' event streams for promise_client.py, by the mirror procedure of docs/api.md.

It runs in a process of its own, so that the client's threads do not delay it, and parses only what it needs
to reconnect.
"""
import collections
import contextlib
import http.client
import json
import multiprocessing
import threading
import time

from promise_record import TunnelState

RECONNECT_INTERVAL_S = 0.1
SNAPSHOT_PATHS = {"tunnel,adjacency": "/v1/tunnels", "forwarding": "/v1/forwarding"}
MAX_EVENT_DELAY_S = 1  # From a tunnel's path_changed_unix_us to the time of its event.


def open_response(api, router, path):
    """Repeat the request until it gets status 200."""
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection = api.make_connection(router)
            connection.request("GET", path, headers=api.headers)
            connection.sock.settimeout(None)
            if (response := connection.getresponse()).status == 200:
                return response
        time.sleep(RECONNECT_INTERVAL_S)


def read_body(api, router, path):
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            return open_response(api, router, path).read()


def follow_stream(api, router, kind, documents):
    """Append each page to `documents`, and a snapshot at the start and after each gap."""
    page = json.loads(read_body(api, router, f"/v1/events?kind={kind}&after={2**62}"))
    documents.append(read_body(api, router, SNAPSHOT_PATHS[kind]))
    while True:
        path = f"/v1/events?kind={kind}&follow=true&boot_id={page['boot_id']}&after={page['last_number']}"
        with contextlib.suppress(OSError, http.client.HTTPException, json.JSONDecodeError):
            for line in open_response(api, router, path):
                page = json.loads(line)
                documents.append(line)
                if page["missed_count"]:
                    documents.append(read_body(api, router, SNAPSHOT_PATHS[kind]))


def run_followers(api, streams, pipe):
    documents = {stream: [] for stream in streams}
    for stream in streams:
        threading.Thread(target=follow_stream, args=(api, *stream, documents[stream]), daemon=True).start()
    pipe.recv()
    pipe.send({stream: list(texts) for stream, texts in documents.items()})


def make_tunnel_state(unix_us, tunnel):
    return TunnelState(unix_us / 1e6, tunnel["state"], tuple(tunnel["path"]),
                       tuple(tunnel.get("standby_path", ())), tunnel.get("cause", "snapshot"))


def collect_tunnel_states(documents):
    """Return the states of each tunnel, oldest first. A snapshot adds those that no event has shown."""
    states = collections.defaultdict(list)
    for document in documents:
        for event in document.get("events", ()):
            if event["kind"] == "tunnel":
                states[event["name"]].append(make_tunnel_state(event["time_unix_us"], event))
    for document in documents:
        for tunnel in document.get("tunnels", ()):
            state = make_tunnel_state(tunnel["path_changed_unix_us"], tunnel)
            if state.path and not any(other.path == state.path
                                      and abs(other.time - state.time) < MAX_EVENT_DELAY_S
                                      for other in states[tunnel["name"]]):
                states[tunnel["name"]].append(state)
    return {name: sorted(entries, key=lambda state: state.time) for name, entries in states.items()}


@contextlib.contextmanager
def record_streams(api, mirrored_routers):
    """Record all tunnel and adjacency events, and the forwarding events of `mirrored_routers`."""
    streams = [(router, "tunnel,adjacency") for router in api.addresses]
    streams += [(router, "forwarding") for router in mirrored_routers]
    pipe, child_pipe = multiprocessing.Pipe()
    process = multiprocessing.Process(target=run_followers, args=(api, streams, child_pipe), daemon=True)
    process.start()
    try:
        yield
        pipe.send("stop")
        texts_by_stream = pipe.recv()
    finally:
        process.kill()
        process.join()
    for (router, kind), texts in texts_by_stream.items():
        documents = list(map(json.loads, texts))
        if kind == "forwarding":
            api.record.forwarding_documents[router] = documents
            continue
        api.record.missed_event_count += sum(document.get("missed_count", 0) > 1 for document in documents)
        for event in (event for document in documents for event in document.get("events", ())):
            if event["kind"] == "adjacency" and event["state"] == "down":
                api.record.adjacency_losses.setdefault(event["link"], []).append(event["time_unix_us"] / 1e6)
        for name, states in collect_tunnel_states(documents).items():
            api.record.tunnel_states[router, name] = states

"""A router accepts a guessable network key, and sends a plain hash of it to whoever answers at a link.

Trigger: the script listens at the neighbor's address, and compares the first message with a guess's hash.
Expected: the router refuses the key, or the message does not confirm the guess. CONTROL=1 guesses wrongly.
"""
import hashlib
import socket

from clients_support import IS_CONTROL, run_case
from lab_support import make_link
from network_support import Network

KEY = "passwordpassword"


def has_bug():
    with Network([make_link("a", "b")]) as network:
        (network.directory / "network.key").write_text(KEY + "\n")
        with socket.create_server(("127.0.0.1", network.get_link_port("b"))) as listener:
            listener.settimeout(10)
            network.start_router("a")
            try:
                connection, _ = listener.accept()
            except TimeoutError:
                if "network.key" in network.read_log("a"):
                    return False
                raise
            with connection:
                client_hello = connection.recv(65536)
    guess = KEY.upper() if IS_CONTROL else KEY
    return hashlib.sha256(f"pomona id {guess}".encode()).hexdigest()[:16].encode() in client_hello


run_case(has_bug)

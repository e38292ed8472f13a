"""pomonad's notifications to a mock of systemd."""
import contextlib
import os
import socket

from standalone_router import StandaloneRouter


def fill_queue(socket_path):
    """Each datagram has its own sender, so that only the receiver's queue limits them."""
    with contextlib.suppress(BlockingIOError):
        while True:
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
                sender.sendto(b"STATUS=another service", socket.MSG_DONTWAIT, socket_path)


def test_a_full_queue_delays_the_notification_but_not_the_router(tmp_path, reserve_ports):
    router = StandaloneRouter(tmp_path, reserve_ports(), "a", {})
    socket_name = f"pomona-full-queue-{os.getpid()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, contextlib.ExitStack() as cleanup:
        manager.bind("\0" + socket_name)
        manager.settimeout(10)
        fill_queue("\0" + socket_name)
        cleanup.callback(router.stop)
        router.start(os.environ | {"NOTIFY_SOCKET": "@" + socket_name})
        assert router.call("GET", "/v1/status")[0] == 200
        while manager.recv(100) != b"READY=1":
            pass
        router.stop()
        assert manager.recv(100) == b"STOPPING=1"

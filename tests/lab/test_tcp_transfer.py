"""The kernel's own TCP between two hosts of a lab with --forwarding."""
import concurrent.futures
import contextlib
import hashlib
import os
import select
import subprocess
import sys

from lab_harness import wait_until
from switch_harness import SwitchProcesses, needs_switch, start_video_lab

CLIENT_ADDRESS, SERVER_ADDRESS = "198.51.100.1", "192.0.2.1"
HOST_MAC = "02:00:00:00:00:01"
CHUNK_BYTES = 1 << 20
# After each chunk, it prints the digest of all that it has received.
SERVER_PROGRAM = f"""
import hashlib, socket
server, digest = socket.create_server(("", 5000)), hashlib.sha256()
print(flush=True)
stream = server.accept()[0].makefile("rb")
while chunk := stream.read({CHUNK_BYTES}):
    digest.update(chunk)
    print(digest.hexdigest(), flush=True)
"""
CLIENT_PROGRAM = f"""
import socket, sys
connection = socket.create_connection(("{SERVER_ADDRESS}", 5000), timeout=60)
while chunk := sys.stdin.buffer.read1():
    connection.sendall(chunk)
"""


@contextlib.contextmanager
def start_program(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def create_host(lab, stack, interface, address, peer_address):
    """Move `interface` into a new network namespace, and return the command that runs Python there."""
    owner = stack.enter_context(start_program(["unshare", "--net", "sleep", "infinity"]))
    wait_until(lambda: os.readlink(f"/proc/{owner.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    subprocess.run(["nsenter", f"--net={lab.directory}/forwarding/hosts/netns", "ip", "link", "set",
                    interface, "netns", str(owner.pid)], check=True)
    prefix = ["nsenter", "--target", str(owner.pid), "--net"]
    subprocess.run([*prefix, "ip", "-batch", "-"], text=True, check=True, input=f"""
        link set {interface} address {HOST_MAC} up
        address add {address}/32 dev {interface}
        route add {peer_address} dev {interface}
        neighbor add {peer_address} lladdr {HOST_MAC} dev {interface}
    """.strip())
    return [*prefix, sys.executable, "-c"]


@needs_switch
def test_a_tcp_transfer_survives_a_drain_a_cut_and_restarts(create_lab):
    lab = start_video_lab(create_lab)
    lab.add_tunnel("r2", "reverse", "r0", 100, prefixes=[f"{CLIENT_ADDRESS}/32"])
    with contextlib.ExitStack() as stack:
        processes = stack.enter_context(SwitchProcesses(lab))
        client_python = create_host(lab, stack, "host0", CLIENT_ADDRESS, SERVER_ADDRESS)
        server_python = create_host(lab, stack, "host2", SERVER_ADDRESS, CLIENT_ADDRESS)
        server = stack.enter_context(
            start_program([*server_python, SERVER_PROGRAM], stdout=subprocess.PIPE, text=True))
        server.stdout.readline()
        client = stack.enter_context(start_program([*client_python, CLIENT_PROGRAM], stdin=subprocess.PIPE))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        digest = hashlib.sha256()

        def transfer_chunk():
            chunk = os.urandom(CHUNK_BYTES)
            digest.update(chunk)
            client.stdin.write(chunk)
            client.stdin.flush()
            assert select.select([server.stdout], [], [], 60)[0], "the transfer has stalled"
            assert server.stdout.readline().strip() == digest.hexdigest()

        for run_action, link in [
                (lambda: lab.run("drain", "router", "r1", "--wait"), "r2_r3"),
                (lambda: lab.run("undrain", "router", "r1", "--wait"), "r1_r2"),
                (lambda: lab.run("router", "restart", "--all"), "r1_r2"),
                (lambda: processes.restart_process("r1", "forward"), "r1_r2"),
                (lambda: processes.restart_process("r1", "ovs-vswitchd"), "r1_r2"),
                (lambda: lab.run("lab", "cut", "r1_r2"), "r2_r3")]:
            action = executor.submit(run_action)
            while not action.done():
                transfer_chunk()
            action.result()
            transfer_chunk()
            assert link in lab.fetch("r0", "tunnels/video")["path"]

"""Deploys the output of `pomona config generate` on loopback "machines", as docs/operations.md describes.

A machine is a loopback address and a directory with etc/ and data/. Its routers run with that directory as
their working directory, and the data root is /proc/self/cwd/data, so each machine has its own disk although
the files are installed unchanged.
"""
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def is_control():
    return os.environ.get("CONTROL") == "1"


def run_case(main):
    """Exit with 1 if main() returns a true value (the bug exists), with 0 otherwise, and with 2 if the set-up
    failed."""
    try:
        has_bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)


class Deployment:
    def __init__(self, topology, hosts, base_port, binary=None):
        """`hosts` maps a host name to (address, the routers or sites that must run there)."""
        self.binary = Path(binary or sys.argv[1]).resolve()
        self.directory = Path(tempfile.mkdtemp(prefix="deployment-", dir=os.environ.get("SCRATCH_DIRECTORY")))
        self.topology, self.hosts = topology, hosts
        self.base_port = os.environ.get("BASE_PORT", str(base_port))
        self.processes = {}  # By (address, router).

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop_routers(list(self.processes), signal.SIGKILL)
        if not os.environ.get("KEEP_LAB_DIRECTORY"):
            shutil.rmtree(self.directory)

    def make_command(self, *arguments):
        return [str(self.binary), "--inventory", "network/inventory.json", *map(str, arguments)]

    def run_cli(self, *arguments, check=False):
        result = subprocess.run(
            self.make_command(*arguments),
            cwd=self.directory,
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )
        result.text = (result.stdout + result.stderr).strip()
        require(
            not check or result.returncode == 0,
            f"pomona {arguments} exited with {result.returncode}: {result.text}",
        )
        return result

    def write_inputs(self):
        (self.directory / "topology.json").write_text(json.dumps(self.topology))
        (self.directory / "hosts.csv").write_text(
            "host,address,weight,routers\n"
            + "".join(f"{name},{address},1,{members}\n" for name, (address, members) in self.hosts.items())
        )

    def generate_configs(self, *options, check=True):
        self.write_inputs()
        return self.run_cli(
            "config",
            "generate",
            "topology.json",
            "--hosts",
            "hosts.csv",
            "--output",
            "network",
            "--data-root",
            "/proc/self/cwd/data",
            "--base-port",
            self.base_port,
            *options,
            check=check,
        )

    def read_plan(self):
        return json.loads((self.directory / "network/plan.json").read_text())

    def get_machine_directory(self, address):
        return self.directory / "machines" / address

    def list_planned_routers(self):
        plan = self.read_plan()
        addresses = {host["name"]: host["address"] for host in plan["hosts"]}
        return [(addresses[placement["host"]], name) for name, placement in plan["routers"].items()]

    def find_key(self, router):
        return next(key for key in self.list_planned_routers() if key[1] == router)

    def install_hosts(self, names=None):
        for host in self.read_plan()["hosts"]:
            source = self.directory / "network/hosts" / host["name"]
            if (names is None or host["name"] in names) and source.exists():
                shutil.copytree(
                    source, self.get_machine_directory(host["address"]) / "etc", dirs_exist_ok=True
                )

    def start_routers(self, keys):
        for address, router in keys:
            machine = self.get_machine_directory(address)
            with open(machine / f"{router}.log", "a") as log:
                self.processes[address, router] = subprocess.Popen(
                    [self.binary.with_name("pomonad"), "--config", machine / f"etc/{router}.toml"],
                    cwd=machine,
                    stderr=log,
                )

    def start_new_routers(self):
        self.start_routers([key for key in self.list_planned_routers() if key not in self.processes])

    def stop_routers(self, keys, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(key) for key in keys]
        for process in processes:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
        return [process.wait() for process in processes]

    def reload_routers(self, keys):
        """Return the message of each router whose reload failed."""
        reloads = {
            key: subprocess.Popen(
                [self.binary.with_name("pomonad"), "--reload", str(self.processes[key].pid)],
                stderr=subprocess.PIPE,
                text=True,
            )
            for key in keys
        }
        messages = {key: process.communicate()[1].strip() for key, process in reloads.items()}
        return {key[1]: messages[key] for key, process in reloads.items() if process.returncode != 0}

    def roll_out(self):
        """Install every host's directory, start the new routers, and reload the others host by host."""
        running = list(self.processes)
        self.install_hosts()
        self.start_new_routers()
        failures = {}
        for address in sorted({key[0] for key in running}):
            failures.update(self.reload_routers([key for key in running if key[0] == address]))
        return failures

    def run_gate(self, *options, check=False):
        return self.run_cli("check", "--wait", "--redundant", *options, check=check)

    def deploy(self, *options):
        self.generate_configs(*options)
        self.roll_out()
        self.run_gate("--all-up", check=True)

    def list_tunnels(self):
        document = json.loads(self.run_cli("--json", "tunnel", "list").stdout)
        return {f"{tunnel['head_end']}/{tunnel['name']}": tunnel for tunnel in document["tunnels"]}

    def open_connection(self, router, timeout_s=15):
        inventory = json.loads((self.directory / "network/inventory.json").read_text())
        url = next(entry["api"] for entry in inventory["routers"] if entry["name"] == router)
        host, port = url.split("//")[1].rsplit(":", 1)
        if not url.startswith("https"):
            return http.client.HTTPConnection(host, int(port), timeout=timeout_s), inventory["token"]
        context = ssl.create_default_context(cafile=self.directory / "network/secrets/trusted.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return (
            http.client.HTTPSConnection(host, int(port), timeout=timeout_s, context=context),
            inventory["token"],
        )

    def call_api(self, router, method, path, body=None, token=None, timeout_s=15):
        connection, inventory_token = self.open_connection(router, timeout_s)
        try:
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or inventory_token}"},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        finally:
            connection.close()

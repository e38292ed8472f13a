"""Runs the output of `config generate` as docs/operations.md describes. Each host is a loopback address."""
import shutil
import subprocess

from lab_harness import POMONAD, Lab, make_ring, run_pomona


class Network(Lab):
    """A generated directory, with one host for each router, and the installed copies of their files."""

    def __init__(self, directory, base_port):
        super().__init__(directory / "network", base_port)
        self.root = directory
        self.processes = {}

    def run(self, *arguments, **options):
        return run_pomona("--inventory", self.directory / "inventory.json", *arguments, **options)

    def generate(self, topology, *arguments, addresses=None, moved_routers=(), **options):
        """Each of `moved_routers` gets a host with another name and address."""
        addresses = {f"r{index}": f"127.0.0.{index + 1}" for index in range(16)} | (addresses or {})
        names = [router["name"] for router in topology["routers"]]
        hosts_path = self.root / "hosts.csv"
        rows = [f"new-{name},127.0.1.{index + 1},{name}\n" if name in moved_routers
                else f"{name},{addresses[name]},{name}\n" for index, name in enumerate(names)]
        hosts_path.write_text("host,address,routers\n" + "".join(rows))
        if not self.directory.exists():
            arguments += ("--data-root", self.root / "data", "--base-port", self.base_port)
        return run_pomona("config", "generate", self.write_topology(topology), "--hosts", hosts_path,
                          "--output", self.directory, *arguments, **options)

    def get_generated_path(self, router):
        return self.directory / "hosts" / router / f"{router}.toml"

    def get_config_path(self, router):
        return self.root / "etc" / router / f"{router}.toml"

    def install(self, router):
        shutil.copytree(self.get_generated_path(router).parent, self.get_config_path(router).parent,
                        dirs_exist_ok=True)

    def start_routers(self, *routers):
        for router in routers:
            self.install(router)
            self.processes[router] = subprocess.Popen([POMONAD, "--config", self.get_config_path(router)])

    def stop_routers(self, *routers):
        for router in routers:
            self.processes[router].kill()
            self.processes.pop(router).wait()

    def reload_router(self, router):
        return subprocess.run([POMONAD, "--reload", str(self.processes[router].pid)], capture_output=True,
                              text=True, timeout=60)

    def roll_out(self, *routers):
        for router in routers or self.processes:
            self.install(router)
            result = self.reload_router(router)
            assert result.returncode == 0, result.stderr

    def deploy(self, topology):
        self.generate(topology)
        self.start_routers(*(router["name"] for router in topology["routers"]))
        self.wait_for_redundancy()

    def wait_for_redundancy(self):
        return self.run("check", "--wait", "--redundant")

    def fetch_replicas(self, router):
        return {replica["name"] for replica in self.fetch(router, "status")["replicas"]}


def make_sites(site_count, routers_per_site):
    topology = make_ring(site_count * routers_per_site)
    for index, router in enumerate(topology["routers"]):
        router["site"] = f"s{index // routers_per_site}"
    return topology

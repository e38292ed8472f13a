"""One pomonad with a hand-written configuration, for tests of the daemon without the lab."""

import http.client
import json
import signal
import subprocess

from lab_harness import POMONAD, wait_until

HOST = "127.0.0.1"
PORT_OFFSETS = {"a": 0, "b": 2, "c": 4}
NETWORK_KEY = "network-key-0123456789"
ADMIN_TOKEN = "admin-token-0123456789"


class StandaloneRouter:
    """`links` maps each link name to the neighbor's name."""

    def __init__(self, directory, base_port, name, links):
        self.base_port = base_port
        self.name = name
        self.directory = directory / name
        self.directory.mkdir()
        self.config_file = self.directory / "router.toml"
        self.link_address = (HOST, base_port + PORT_OFFSETS[name])
        self.api_address = (HOST, base_port + PORT_OFFSETS[name] + 1)
        self.process = None
        self.write_secrets("network.key", NETWORK_KEY)
        self.write_secrets("admin.token", ADMIN_TOKEN)
        self.write_config(links)

    def write_secrets(self, file_name, *values):
        path = self.directory / file_name
        path.write_text("\n".join(values))
        path.chmod(0o600)

    def write_config(self, links):
        text = f"""name = "{self.name}"
data_directory = "data"
listen = "{HOST}:{self.link_address[1]}"
network_key_file = "network.key"
emulation = true
replicas = []
[api]
listen = "{HOST}:{self.api_address[1]}"
admin_token_file = "admin.token"
"""
        for link, neighbor in links.items():
            text += f"""[[links]]
name = "{link}"
neighbor = "{neighbor}"
address = "{HOST}:{self.base_port + PORT_OFFSETS[neighbor]}"
capacity_mbps = 1000
"""
        self.config_file.write_text(text)

    def edit_config(self, old_text, new_text):
        text = self.config_file.read_text()
        assert old_text in text
        self.config_file.write_text(text.replace(old_text, new_text, 1))

    def run_to_completion(self, *arguments, environment=None):
        command = [POMONAD, "--config", self.config_file, *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=20, env=environment)

    def run_reload_command(self):
        command = [POMONAD, "--reload", str(self.process.pid)]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def start(self, environment=None, program=POMONAD):
        with open(self.directory / "log", "w") as log:
            self.process = subprocess.Popen([program, "--config", self.config_file], stderr=log,
                                            env=environment)
        wait_until(lambda: "event=started" in self.read_log() or self.process.poll() is not None)
        assert self.process.poll() is None, self.read_log()

    def stop(self):
        if self.process is not None:
            process, self.process = self.process, None
            process.send_signal(signal.SIGCONT)
            process.terminate()
            assert process.wait(timeout=20) == 0, self.read_log()

    def read_log(self):
        return (self.directory / "log").read_text()

    def call(self, method, path, body=None, token=ADMIN_TOKEN):
        connection = http.client.HTTPConnection(*self.api_address, timeout=20)
        try:
            content = None if body is None else json.dumps(body)
            connection.request(method, path, content, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        finally:
            connection.close()

    def get_links(self):
        return {link["name"]: link for link in self.call("GET", "/v1/links")[1]["links"]}

    def is_link_up(self, name):
        return self.get_links()[name]["state"] == "up"

"""PomonaTopologyDisagreement (critical) fires during plain maintenance, while all routers agree (H13).

Trigger: a router is drained or undrained every 10 s, as in a rolling restart. Needs prometheus, and runs the
shipped prometheus.yml and alerts.yml unchanged, so it takes 3 minutes.
Expected: no alert, since direct reads show one topology digest 0.5 s after each change.
CONTROL=1 changes nothing.
"""
import json
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

ROUTERS = [f"r{index:02}" for index in range(20)]


def query_prometheus(port, expression):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://127.0.0.1:{port}/api/v1/query?query={urllib.request.quote(expression)}"
    return json.load(opener.open(url))["data"]["result"]


def start_prometheus(lab, port):
    source = next(parent / "monitoring" for parent in Path(lab.binary).parents
                  if (parent / "monitoring").is_dir())
    directory = shutil.copytree(source, lab.directory / "prometheus")
    (directory / "pomona.token").write_text(lab.token)
    (directory / "pomona-targets.json").write_text(json.dumps(
        [{"targets": [f"127.0.0.1:{lab.get_port(name)}"], "labels": {"instance": name}} for name in ROUTERS]))
    return subprocess.Popen(["prometheus", "--config.file", "prometheus.yml", "--web.listen-address",
                             f"127.0.0.1:{port}"], cwd=directory, stderr=subprocess.DEVNULL)


def has_bug():
    links = [make_link(ROUTERS[index - 1], name) for index, name in enumerate(ROUTERS)]
    with Lab(make_topology(links), 11500) as lab:
        port = lab.get_port("r00") + 90
        prometheus = start_prometheus(lab, port)
        try:
            for step in range(18):
                if not IS_CONTROL:
                    lab.run_cli("undrain" if step % 2 else "drain", "router", ROUTERS[step // 2], check=True)
                time.sleep(0.5)
                digests = {lab.get_status(name)["topology_digest"] for name in ROUTERS}
                require(len(digests) == 1, "the routers do disagree")
                time.sleep(9.5)
                if query_prometheus(port, 'ALERTS{alertname=~"PomonaTopologyDis.*",alertstate="firing"}'):
                    print(f"the alert fires after {10 * step + 10} s; the routers agreed after each change")
                    return True
            require(len(query_prometheus(port, "up == 1")) == len(ROUTERS), "a router is not scraped")
            return False
        finally:
            prometheus.terminate()
            prometheus.wait()


run_case(has_bug)

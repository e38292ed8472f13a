"""A real Prometheus scrapes a lab with the shipped configuration, and evaluates the shipped alert rules."""
import json
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest
import yaml

from lab_harness import SOURCE_DIRECTORY, make_ring, wait_until


def write_configuration(directory, inventory):
    """Write the files of docs/monitoring.md, with intervals of one second."""
    shutil.copytree(SOURCE_DIRECTORY / "monitoring", directory)
    configuration = yaml.safe_load((directory / "prometheus.yml").read_text())
    configuration["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    (directory / "prometheus.yml").write_text(yaml.safe_dump(configuration))
    (directory / "pomona.token").write_text(inventory["read_only_token"])
    (directory / "pomona-targets.json").write_text(json.dumps([
        {"targets": [urllib.parse.urlsplit(router["api"]).netloc], "labels": {"instance": router["name"]}}
        for router in inventory["routers"]]))


@pytest.fixture
def lab(create_lab):
    return create_lab(make_ring(6))


@pytest.fixture
def query_prometheus(lab, tmp_path, reserve_ports):
    """A function that returns the label sets of an instant query, and None while Prometheus starts."""
    directory = tmp_path / "prometheus"
    write_configuration(directory, lab.read_inventory())
    address = f"127.0.0.1:{reserve_ports()}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(expression):
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        try:
            with opener.open(url, timeout=30) as response:
                return [sample["metric"] for sample in json.load(response)["data"]["result"]]
        except OSError:
            return None

    command = ["prometheus", "--log.level=warn", f"--config.file={directory}/prometheus.yml",
               f"--storage.tsdb.path={directory}/data", f"--web.listen-address={address}"]
    with subprocess.Popen(command) as server:
        yield run_query
        server.terminate()


def test_faults_raise_their_alerts_and_repairs_clear_them(lab, query_prometheus):
    def wait_for_alert(name, labels=""):
        wait_until(lambda: query_prometheus(f'ALERTS{{alertname="{name}", {labels}}}'), description=name)

    wait_until(lambda: query_prometheus("count(pomona_ready == 1) == 6"), 60, "every router is scraped")
    rules = yaml.safe_load((SOURCE_DIRECTORY / "monitoring" / "alerts.yml").read_text())["groups"][0]["rules"]
    assert [rule["alert"] for rule in rules if query_prometheus(rule["expr"]) != []] == []

    lab.add_tunnel("r0", "video", "r3", 1000)
    lab.add_tunnel("r4", "pinned", "r3", 1000, max_hops=1)
    lab.run("lab", "load", "r3_r4", "r4", "10G")
    wait_for_alert("PomonaLinkCongested", 'instance="r4", link="r3_r4"')
    lab.run("lab", "load", "r3_r4", "r4", "0")

    for link in ("r0_r1", "r5_r0"):
        lab.run("lab", "cut", link)
    wait_for_alert("PomonaAdjacencyDown", 'instance="r1", link="r0_r1"')
    wait_for_alert("PomonaTunnelsDown", 'instance="r0"')
    wait_for_alert("PomonaTopologyDisagreement")
    for link in ("r0_r1", "r5_r0"):
        lab.run("lab", "repair", link)
    wait_until(lambda: lab.fetch("r0", "status")["up_link_count"] == 2)

    replicas = [replica["name"] for replica in lab.fetch("r0", "status")["replicas"]][:2]
    for replica in replicas:
        lab.run("lab", "kill", replica)
    wait_for_alert("PomonaRouterDown", f'instance="{replicas[0]}"')
    wait_for_alert("PomonaReplicaQuorumLost", 'instance="r0"')
    for replica in replicas:
        lab.run("lab", "start", replica)
    # A link that was cut and then lost its router has failed twice, so it stays unstable for minutes.
    expected_alerts = {("PomonaLinkUnstable", link) for link in ("r0_r1", "r5_r0")
                       if set(link.split("_")) & set(replicas)}
    wait_until(lambda: {(alert["alertname"], alert.get("link")) for alert in query_prometheus("ALERTS")}
               == expected_alerts, 60, "every other alert has cleared")

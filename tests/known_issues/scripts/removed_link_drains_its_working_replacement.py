"""The removal of a drained link drains the parallel link that has replaced it.

Trigger: a circuit is replaced in the usual order, without a fault. The operator drains the link `old`, rolls
out the parallel link `new`, sees the tunnels return to `new`, and then rolls out the removal of `old`.
Expected: `new` stays in service. Nobody has drained it, and it is no renamed `old`: both existed together.
Actual: the second rollout drains `new`. Its tunnels move to a longer path, and a request that needs it gets
409 `drained`. `config check` and `check --all-up --redundant` pass, `drain list` names only `old`, and
`undrain link new` exits with 0 and changes nothing. `export` writes the drain as that of `new`.
Cause: DrainTable::is_renamed_drain (src/core/drains/drain_table.cc) takes each link to the same neighbor for
the renamed one, unless it existed when the drain was saved. A reload does not extend that list. With
CONTROL=1, `new` is rolled out before `old` is drained.
"""
from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology, wait_until


def roll_out_topology(deployment):
    deployment.write_inputs()
    deployment.run_cli("config", "check", "topology.json", check=True)
    deployment.deploy()


def has_bug():
    links = [make_link("a", "b", "old"), *(make_link(*ends) for ends in ("ac", "cd", "db"))]
    hosts = {f"h{index}": (f"127.0.0.{index}", router) for index, router in enumerate("abcd", 1)}
    with Deployment(make_topology(links), hosts, 25100) as deployment:
        deployment.deploy()
        deployment.run_cli("tunnel", "add", "a/video", "--to", "b", "--bandwidth", 10, check=True)
        if not is_control():
            deployment.run_cli("drain", "link", "old", "--wait", check=True)
        links.append(make_link("a", "b", "new"))
        roll_out_topology(deployment)
        if is_control():
            deployment.run_cli("drain", "link", "old", "--wait", check=True)
        elapsed_s = wait_until(lambda: deployment.list_tunnels()["a/video"]["path"] == ["new"], 20)
        require(elapsed_s is not None, "a/video did not move to the link new")

        del links[0]
        roll_out_topology(deployment)
        path = deployment.list_tunnels()["a/video"]["path"]
        body = {"tail_end": "b", "bandwidth_mbps": 10, "max_hops": 1}
        status, response = deployment.call_api("a", "PUT", "/v1/tunnels/direct", body)
        print(deployment.run_cli("drain", "list").text)
        print(f"a/video is on {path}; a request over the link new got {status} {response.get('error', '')}")
    return path != ["new"] or status != 201


run_case(has_bug)

"""A claim switches a protected tunnel onto a standby path over an unstable link.

Trigger: `y/bulk` is down after a cut. The protected tunnel `a/voice` loses its link `first`, and its link
`second` flaps. So its traffic is on `long`, in the bandwidth of `y/bulk`, and its standby is on the unstable
link `second`. The first cut is repaired.
Expected: the traffic of `a/voice` stays off the unstable link, as in 0.3.0, and as it does if the tunnel is
not protected. Actual: it switches to the unstable link and gives up `long`, so the next flap takes `a/voice`
down, with no path left.
Cause: PathRecovery::leave_claimed_link (src/core/tunnels/path_recovery.cc) checks the standby only for drains
before it switches, not for unstable or congested links.
CONTROL=1 leaves the repair out.
"""
import time

from lab_support import Lab, make_link, make_topology, wait_until
from storage_support import is_control_run, require, run_case, wait_until_redundant


def has_bug():
    links = [
        make_link("a", "z", "first", capacity_mbps=500, metric=10),
        make_link("a", "z", "second", capacity_mbps=500, metric=15),
        make_link("a", "z", "long", capacity_mbps=1000, metric=20),
        make_link("y", "a"),
        make_link("y", "w", capacity_mbps=1),
        make_link("w", "z", capacity_mbps=1),
    ]
    with Lab(make_topology(links), 28160) as lab:
        wait_until_redundant(lab)

        def add_tunnel(router, name, **fields):
            status, body = lab.call_api(router, "PUT", f"/v1/tunnels/{name}", {"tail_end": "z", **fields})
            require(status == 201, f"{name} got {status}: {body}")

        def get_second_link():
            links = lab.call_api("a", "GET", "/v1/links")[1]["links"]
            return next(link for link in links if link["name"] == "second")

        def get_voice():
            return lab.call_api("a", "GET", "/v1/tunnels/voice")[1]

        add_tunnel("a", "voice", bandwidth_mbps=400, protection="standby")
        add_tunnel("y", "bulk", bandwidth_mbps=700)
        for name in ("y_a", "first"):
            lab.run_cli("lab", "cut", name, check=True)
            time.sleep(2)
        for _ in range(2):
            lab.run_cli("lab", "cut", "second", check=True)
            time.sleep(0.5)
            lab.run_cli("lab", "repair", "second", check=True)
            require(wait_until(lambda: get_second_link()["state"] == "up", 10) is not None, "second is down")
        time.sleep(5)
        paths = [get_voice()[field] for field in ("path", "standby_path")]
        require(get_second_link()["unstable"] and paths == [["long"], ["second"]], f"a/voice has {paths}")
        if not is_control_run():
            lab.run_cli("lab", "repair", "y_a", check=True)
        time.sleep(8)
        voice = get_voice()
        lab.run_cli("lab", "cut", "second", check=True)
        time.sleep(2)
        print(
            f"a/voice was on {voice['path']} with the standby {voice['standby_path']}; "
            f"after the next loss of second it is {get_voice()['state']}"
        )
    return voice["path"] == ["second"]


run_case(has_bug)

"""A change of a tunnel is refused if its diverse partner would need the tunnel's present path.

Trigger: a and b are joined by two paths, which `primary` and `backup` use. `primary` then excludes its own.
Expected: the change succeeds, since the tunnels are diverse after they have swapped paths.
CONTROL=1 adds a third path, which only `backup` may use.
"""
from deployment_support import is_control, require, run_case
from lab_support import Lab, make_link, make_topology


def main():
    links = [make_link("a", "b", admin_groups=["leased"]), make_link("a", "c"), make_link("c", "b")]
    if is_control():
        links += [make_link(a, b, admin_groups=["leased"]) for a, b in ["ad", "de", "eb"]]
    with Lab(make_topology(links), 13960) as lab:
        for name, fields, expected_path in [("primary", {}, ["a_b"]),
                                            ("backup", {"diverse_from": "primary"}, ["a_c", "c_b"])]:
            status, tunnel = lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                                          {"tail_end": "b", "bandwidth_mbps": 100, **fields})
            require(status == 201 and tunnel["path"] == expected_path, f"{name} got {status}: {tunnel}")
        status, body = lab.call_api("a", "PATCH", "/v1/tunnels/primary", {"exclude_admin_groups": ["leased"]})
        print(status, body)
        require(status in (200, 409), f"the change got {status}")
        return status == 409


run_case(main)

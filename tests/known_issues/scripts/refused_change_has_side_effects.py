"""A refused reload leaves a tunnel on the longer path to which it has moved it.

Trigger: a reload lowers the capacity of ab below its two tunnels, of which only one has another path.
Expected: after the refusal, that tunnel is on its path again within 10 s. CONTROL=1 leaves the reload out.
"""
from clients_support import IS_CONTROL, make_diamond, require, run_case
from lab_support import Lab, wait_until
from map_support import get_config_path


def has_bug():
    with Lab(make_diamond(), 20740) as lab:
        for name, fields in (("movable", {}), ("pinned", {"exclude_srlgs": ["duct-ac"]})):
            status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                                        {"tail_end": "d", "bandwidth_mbps": 4000, **fields})
            require(status == 201 and body["path"] == ["ab", "bd"], f"{name} got {status}: {body}")
        if not IS_CONTROL:
            path = get_config_path(lab, "a")
            text = path.read_text()
            start = text.index('name = "ab"')
            path.write_text(text[:start] + text[start:].replace("_mbps = 10000", "_mbps = 1000", 1))
            status, body = lab.call_api("a", "POST", "/v1/reload")
            require(status == 409 and "pinned" in str(body), f"the reload got {status}: {body}")
        return wait_until(lambda: lab.call_api("a", "GET", "/v1/tunnels/movable")[1]["path"] == ["ab", "bd"],
                          10) is None


run_case(has_bug)

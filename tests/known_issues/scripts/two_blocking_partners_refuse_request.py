#!/usr/bin/env python3
"""Changes a primary to need the path of its two backups, which have another one: SCRIPT POMONA.

Exits with 1 if the change is refused. CONTROL=1 adds only one backup.
"""
import os
import sys

from lab_support import Lab, make_link, make_topology


def check_request():
    links = [make_link(a, b, metric=metric) for router, metric in (("b", 10), ("y", 30), ("z", 50))
             for a, b in (("a", router), (router, "t"))]
    with Lab(make_topology(links), 26000) as lab:
        def put_tunnel(name, **fields):
            return lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                                {"tail_end": "t", "bandwidth_mbps": 100, **fields})

        put_tunnel("primary")
        for name in ["backup1"] if os.environ.get("CONTROL") else ["backup1", "backup2"]:
            if (body := put_tunnel(name, diverse_from="primary")[1]).get("path") != ["a_y", "y_t"]:
                raise RuntimeError(f"{name} is not on the path over y: {body}")
        status, body = put_tunnel("primary", explicit_hops=[{"router": "y", "strict": False}])
        print(status, body)
        return 0 if status == 200 else 1


try:
    sys.exit(check_request())
except (RuntimeError, OSError) as error:
    print(f"set-up failed: {error}")
    sys.exit(2)

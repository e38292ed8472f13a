#!/usr/bin/env python3
"""Expected: the token with which a forwarder reports on its switch cannot delete a tunnel.

Seen: only an admin token may report, so whoever reads the forwarder's token controls every tunnel.

With CONTROL=1, the deletion uses no token.
"""
import json
import os

from clients_support import make_diamond, require, run_case
from lab_support import Lab


def has_bug():
    with Lab(make_diamond(), 21000) as lab:
        lab.run_cli("tunnel", "add", "a/video", "--to", "d", "--bandwidth", "1G", check=True)
        report = {"boot_id": lab.call_api("a", "GET", "/v1/forwarding")[1]["boot_id"]}
        # The least privileged token that may report is the forwarder's.
        inventory = json.loads((lab.directory / "inventory.json").read_text())
        for token in inventory["read_only_token"], inventory["token"]:
            lab.token = token
            if lab.call_api("a", "PUT", "/v1/forwarding/switch", report)[0] == 204:
                break
        else:
            require(False, "no token may report on the switch")
        if os.environ.get("CONTROL") == "1":
            lab.token = ""
        return lab.call_api("a", "DELETE", "/v1/tunnels/video")[0] < 300


run_case(has_bug)

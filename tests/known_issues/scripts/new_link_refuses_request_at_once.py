#!/usr/bin/env python3
"""Requests a tunnel over a link that has just been added, 450 ms from the head-end: SCRIPT POMONA.

Trigger: the links between them declare no delay. Exits with 1 if the request or its preview is refused.
CONTROL=1 declares the delay, and sends no preview, which would be refused even then.
"""
import os
import re
import sys
import time

from lab_support import Lab, make_link, make_topology, wait_until


def check_request():
    links = [make_link(a, b, delay_us=150_000) for a, b in ("ab", "bc", "cd")]
    links += [make_link(a, b, delay_us=1000) for a, b in ("de", "ef", "df")]
    with Lab(make_topology(links), 26000) as lab:
        files = {router: lab.directory / f"routers/{router}/pomonad.toml" for router in "abcdef"}

        def reload_router(router, text):
            files[router].write_text(text)
            if (status := lab.call_api(router, "POST", "/v1/reload")[0]) != 204:
                raise RuntimeError(f"the reload of {router} got {status}")

        def are_links_up():
            return all(link["state"] == "up" for router in "df"
                       for link in lab.call_api(router, "GET", "/v1/links")[1]["links"])

        if not os.environ.get("CONTROL"):
            for router in "abcd":
                text = files[router].read_text()
                reload_router(router, re.sub(r"(?m)^delay_us = 150_?000$", "delay_us = 0", text))
        complete_texts = {router: files[router].read_text() for router in "fd"}
        for router, text in complete_texts.items():
            tables = re.split(r"(?m)^(?=\[)", text)
            reload_router(router, "".join(table for table in tables if "d_f" not in table))
        time.sleep(7)
        for router, text in complete_texts.items():
            reload_router(router, text)
        if wait_until(are_links_up, 5, 0.01) is None:
            raise RuntimeError("d_f has not come up")
        request = {"tail_end": "f", "bandwidth_mbps": 1, "max_hops": 4}
        calls = [("POST", "/v1/tunnels/t/preview")] if not os.environ.get("CONTROL") else []
        calls.append(("PUT", "/v1/tunnels/t"))
        responses = [lab.call_api("a", method, path, request) for method, path in calls]
        print(responses)
        return 0 if all(status in (200, 201) for status, _ in responses) else 1


try:
    sys.exit(check_request())
except (RuntimeError, OSError) as error:
    print(f"set-up failed: {error}")
    sys.exit(2)

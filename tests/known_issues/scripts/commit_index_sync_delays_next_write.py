"""A write waits for the sync of the previous write's commit index.

Trigger: each sync of a's disk takes 100 ms, and one client changes a description 20 times in sequence.
Expected (saved-requests.md: "After a commit the owner writes its index, which nobody waits for"): the median
write takes one sync. CONTROL=1 waits 250 ms between the writes.
"""
import statistics
import time

from lab_support import Lab
from storage_support import Shim, is_control_run, make_ring, require, run_case, wait_until_redundant

SYNC_MS = 100


def check_latency():
    with Lab(make_ring("abcd"), 10600) as lab:
        shim = Shim(lab, "a")
        wait_until_redundant(lab)
        lab.run_cli("tunnel", "add", "a/saved", "--to", "b", "--bandwidth", "1G", check=True)
        shim.set_fault(sync_delay_ms=SYNC_MS)
        latencies_ms = []
        for index in range(20):
            time.sleep(0.25 if is_control_run() else 0.002)
            start_time = time.monotonic()
            status, _ = lab.call_api("a", "PATCH", "/v1/tunnels/saved", {"description": str(index)})
            require(status == 200, f"write {index} got {status}")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
        median_ms = statistics.median(latencies_ms)
        print(f"median latency {median_ms:.0f} ms with syncs of {SYNC_MS} ms")
        return median_ms > 1.5 * SYNC_MS


run_case(check_latency)

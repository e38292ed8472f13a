"""`lab run` blames the routers for a fault that it has applied late.

Trigger: the lab's own process stalls for 4 s before it kills a transit router (an LD_PRELOAD library).
Expected (K1): no router is accused of missing P3's deadline. The run may be called invalid.
CONTROL=1 leaves the stall out.
"""
import json
import os
import subprocess

from clients_support import IS_CONTROL, make_diamond, require, run_case
from lab_support import Lab

STALL_SOURCE = """
#include <dlfcn.h>
#include <asm/signal.h>
#include <sys/syscall.h>
unsigned sleep(unsigned);
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  if (number == SYS_pidfd_send_signal && (int)b == SIGKILL) sleep(4);
  return ((long (*)(long, ...))dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
}
"""
EVENTS = [{"at_ms": 500, "type": "kill_router", "router": "b"},
          {"at_ms": 8000, "type": "start_router", "router": "b"}]


def has_bug():
    lab = Lab(None, 10000)
    try:
        workload, library = lab.directory / "workload", lab.directory / "stall.so"
        workload.mkdir()
        (workload / "topology.json").write_text(json.dumps(make_diamond()))
        (workload / "tunnels.csv").write_text("name,head_end,tail_end,bandwidth_mbps\nvideo,a,d,100\n")
        (workload / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
        subprocess.run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-x", "c", "-", "-o", library],
                       input=STALL_SOURCE, text=True, check=True)
        environment = os.environ | ({} if IS_CONTROL else {"LD_PRELOAD": str(library)})
        result = lab.run_cli("lab", "run", workload, env=environment)
    finally:
        lab.__exit__()
    print(result.stdout, result.stderr)
    require(result.returncode in (0, 1), f"lab run exited with {result.returncode}")
    return "a/video" in result.stdout + result.stderr


run_case(has_bug)

"""Starts a router of a lab with a wrong wall clock."""
import subprocess
import uuid

from clients_support import require
from lab_support import wait_until

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  read_clock = read_clock ? read_clock : dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, value);
  if (clock == CLOCK_REALTIME && access(FLAG_PATH, F_OK) == 0) {
    const long long time_ns = value->tv_sec * 1000000000LL + value->tv_nsec + ERROR_MS * 1000000LL;
    *value = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  }
  return result;
}
"""


def reboot_with_clock_error(lab, router, error_ms):
    """Return a file whose removal corrects the clock. The router also gets a new boot ID."""
    library_path, flag_path, boot_id_path = (lab.directory / name for name in ("shim.so", "flag", "boot_id"))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG_PATH="{flag_path}"', f"-DERROR_MS=({error_ms})",
                    "-x", "c", "-", "-o", library_path, "-ldl"], input=SHIM_SOURCE, text=True, check=True)
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    flag_path.touch()
    lab.run_cli("lab", "kill", router, check=True)
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    subprocess.run(["unshare", "--mount", "sh", "-c", script, boot_id_path, "env",
                    f"LD_PRELOAD={library_path}", *lab.make_command("lab", "start", router)],
                   check=True, stdout=subprocess.DEVNULL)
    duration_s = wait_until(lambda: lab.call_api(router, "GET", "/v1/outages")[0] == 200, 20)
    require(duration_s is not None, f"{router} has not started")
    return flag_path

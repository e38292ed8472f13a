"""Helpers of the storage cases: an LD_PRELOAD shim for disk faults and the wall clock, and status queries.

The shim affects only a pomonad whose directory (that of its --config file) has the file `shim_control`.
"""
import mmap
import os
import struct
import subprocess
import sys
import traceback

from lab_support import make_link, make_topology, wait_until

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile struct {
  int64_t clock_offset_s, io_errno, sync_delay_ms;
} *control;
#define REAL(name)           \
  static typeof(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)
__attribute__((constructor)) static void map_control(int count, char **arguments) {
  char path[4096];
  if (count != 3 || strcmp(arguments[1], "--config") || !strrchr(arguments[2], '/')) return;
  snprintf(path, sizeof path, "%.*s/shim_control", (int)(strrchr(arguments[2], '/') - arguments[2]),
           arguments[2]);
  int file = open(path, O_RDONLY);
  if (file >= 0) {
    control = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
    close(file);
  }
}
static int is_data_file(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 &&
         (strstr(path, "/state.db") || strstr(path, "refused-reload"));
}
#define FAIL_IF(condition)                           \
  if (control && control->io_errno && (condition)) { \
    errno = control->io_errno;                       \
    return -1;                                       \
  }
static void delay_sync(int file) {
  if (control && control->sync_delay_ms && is_data_file(file))
    for (int64_t waited_ms = 0; waited_ms < control->sync_delay_ms; waited_ms += 5) usleep(5000);
}
ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t offset) {
  REAL(pwrite64);
  FAIL_IF(is_data_file(file)) return real(file, bytes, size, offset);
}
ssize_t pread64(int file, void *bytes, size_t size, off64_t offset) {
  REAL(pread64);
  FAIL_IF(is_data_file(file)) return real(file, bytes, size, offset);
}
int fsync(int file) {
  REAL(fsync);
  delay_sync(file);
  FAIL_IF(is_data_file(file)) return real(file);
}
int fdatasync(int file) {
  REAL(fdatasync);
  delay_sync(file);
  FAIL_IF(is_data_file(file)) return real(file);
}
int stat(const char *path, struct stat *status) {
  REAL(stat);
  FAIL_IF(strstr(path, "/state.db")) return real(path, status);
}
int clock_gettime(clockid_t clock, struct timespec *value) {
  REAL(clock_gettime);
  int result = real(clock, value);
  if (control && clock == CLOCK_REALTIME) value->tv_sec += control->clock_offset_s;
  return result;
}
time_t time(time_t *output) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (output) *output = now.tv_sec;
  return now.tv_sec;
}
"""


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_case(case):
    """Exit with 1 if case() returns true, 0 if it returns false, and 2 if it raises an exception."""
    try:
        is_violated = case()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if is_violated else 0)


def is_control_run():
    return os.environ.get("CONTROL") == "1"


def make_ring(names):
    return make_topology(
        [make_link(name, names[(index + 1) % len(names)]) for index, name in enumerate(names)]
    )


def get_replica_names(lab, router):
    return [replica["name"] for replica in lab.get_status(router)["replicas"]]


def is_redundant(lab, router):
    status = lab.get_status(router)
    return status["ready"] and all(replica["caught_up"] for replica in status["replicas"])


def wait_until_redundant(lab, routers=None, timeout_s=20):
    require(
        wait_until(lambda: all(is_redundant(lab, router) for router in routers or lab.routers), timeout_s)
        is not None,
        f"the routers were not ready with caught-up replicas after {timeout_s} s",
    )


def start_router(lab, router, *options, **run_options):
    """Start `router`, and wait until its API answers."""
    lab.run_cli("lab", "start", router, *options, check=True, **run_options)
    require(
        wait_until(lambda: lab.get_status(router), 10) is not None, f"{router} did not answer within 10 s"
    )


class Shim:
    """Restarts `router` under the shim. set_fault() takes effect at once."""

    FIELDS = ("clock_offset_s", "io_errno", "sync_delay_ms")

    def __init__(self, lab, router, **faults):
        self.lab, self.router = lab, router
        self.library = lab.directory / "shim.so"
        if not self.library.exists():
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", self.library, "-ldl"],
                input=SHIM_SOURCE,
                text=True,
                check=True,
            )
        path = lab.directory / "routers" / router / "shim_control"
        path.write_bytes(bytes(4096))
        with open(path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 4096)
        self.set_fault(**faults)
        lab.run_cli("lab", "kill", router, check=True)
        self.start_router()

    def start_router(self, *options):
        start_router(self.lab, self.router, *options, env={**os.environ, "LD_PRELOAD": str(self.library)})

    def set_fault(self, **faults):
        for name, value in faults.items():
            struct.pack_into("q", self.control, 8 * self.FIELDS.index(name), value)

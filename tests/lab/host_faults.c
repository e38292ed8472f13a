// An LD_PRELOAD library. Each fault lasts while the file of its name exists in FAULT_DIRECTORY.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_taken_over;

__attribute__((constructor)) static void detect_restart(void) {
  has_taken_over = getenv("POMONA_HANDOVER_DESCRIPTOR") != NULL;
}

static int has_fault(const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("FAULT_DIRECTORY"), name);
  return access(path, F_OK) == 0;
}

static void wait_for_recovery(const char* name) {
  while (has_fault(name)) {
    usleep(10000);
  }
}

static const char* read_descriptor_path(int descriptor) {
  static _Thread_local char path[4096];
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link, path, sizeof path - 1);
  path[length > 0 ? length : 0] = '\0';
  return path;
}

int fsync(int descriptor) {
  wait_for_recovery("stalled_disk");
  if (has_fault("trace_syncs")) {
    dprintf(STDERR_FILENO, "synced %s\n", read_descriptor_path(descriptor));
  }
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  if (strstr(read_descriptor_path(descriptor), "outages.") && has_fault("slow_disk")) {
    usleep(1500000);
  }
  return (int)syscall(SYS_fdatasync, descriptor);
}

// The router locks its data directory directly after it has read its handover. A rehearsal locks a copy.
int flock(int descriptor, int operation) {
  const int is_rehearsal = strstr(read_descriptor_path(descriptor), "rehearsal") != NULL;
  char path[4096];
  snprintf(path, sizeof path, "%s/crash_at_start", getenv("FAULT_DIRECTORY"));
  if (!is_rehearsal && unlink(path) == 0) {
    abort();
  }
  usleep(has_fault("slow_start") ? 1500000 : 0);
  return (int)syscall(SYS_flock, descriptor, operation);
}

// Each query of records opens their file.
int open64(const char* path, int flags, mode_t mode) {
  if (strstr(path, "outages.db")) {
    wait_for_recovery("stalled_query");
  }
  return (int)syscall(SYS_openat, -100 /* AT_FDCWD */, path, flags, mode);
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  const char* path = read_descriptor_path(descriptor);
  if (strstr(path, "refused-reload") && has_fault("full_disk")) {
    errno = ENOSPC;
    return -1;
  }
  if (strstr(path, "refused-reload") && has_fault("slow_disk")) {
    usleep(3000000);
  }
  if (strstr(path, ".crt") && has_fault("kill_at_certificate")) {
    raise(SIGKILL);
  }
  return syscall(SYS_write, descriptor, bytes, size);
}

// Every name resolves to the loopback address, and two-addresses.test first to a second one.
int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  if (strcmp(name, "127.0.0.1") != 0) {
    wait_for_recovery("silent_dns");
    if (has_taken_over && !(hints->ai_flags & AI_NUMERICHOST)) {
      wait_for_recovery("silent_dns_after_restart");
    }
    usleep(has_fault("slow_dns") ? 500000 : 0);
  }
  __typeof__(getaddrinfo)* resolve_name = dlsym(RTLD_NEXT, "getaddrinfo");
  if (strcmp(name, "looked-up.test") == 0 && (hints->ai_flags & AI_NUMERICHOST)) {
    return EAI_NONAME;
  }
  if (strcmp(name, "two-addresses.test") == 0) {
    return hints->ai_flags & AI_NUMERICHOST ? EAI_NONAME
                                            : resolve_name("127.0.0.2", service, hints, result) ||
                                                  resolve_name("127.0.0.1", service, hints, &(*result)->ai_next);
  }
  return resolve_name("127.0.0.1", service, hints, result);
}

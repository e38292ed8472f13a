"""Injects the faults of host_faults.c into a process."""
import os
import subprocess
from pathlib import Path


def make_fault_environment(directory):
    """Return an environment in which a file in `directory` starts the fault of that name."""
    library = directory / "host_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_suffix(".c"), "-o", library], check=True)
    return os.environ | {"LD_PRELOAD": str(library), "FAULT_DIRECTORY": str(directory)}


def make_openssl_environment(directory, setting):
    """Return an environment in which the host's OpenSSL configuration has the line `setting` (config(5))."""
    path = directory / "openssl.cnf"
    path.write_text(f"openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = host\n"
                    f"[host]\n{setting}\n")
    return os.environ | {"OPENSSL_CONF": str(path)}

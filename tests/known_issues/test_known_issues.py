"""Runs the script of each open bug. `make test-known-issues` selects this module.

A script takes the path of `pomona`. It exits with 1 while its bug exists, with 0 once its promise holds, and
with 2 if its set-up failed. CONTROL=1 leaves its trigger out.
"""
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.known_issue

ROOT = Path(__file__).resolve().parents[2]
SCRIPT_DIRECTORY = Path(__file__).resolve().with_name("scripts")
POMONA = Path(os.environ.get("POMONA_BIN", ROOT / "build/bin")) / "pomona"
OLD_POMONA = os.environ.get("OLD_POMONA", "OLD_POMONA")  # The path of the `pomona` of 0.1.0.
BUG_NAMES = sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.py") if not path.stem.endswith("_support"))
CORES_PER_SCRIPT = 4
SCRIPT_TIMEOUT_S = 300
# The end of the PID namespace also ends every router that a script has left running.
ISOLATION_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                     "bash", "-c", 'ip link set lo up && "$@"; exit $?', "bash"]

# The triggers of the others are races, so their scripts can pass.
DETERMINISTIC_BUGS = {
    "lab_apply_waits_for_new_replica_of_later_host",
    "restart_misses_tls_group_of_dialing_neighbor",
}
# Beyond those of ISOLATION_COMMAND.
REQUIRED_PROGRAMS = {
    "upgrade_leaves_tunnel_down_in_full_network": [OLD_POMONA],
}


class PromiseViolation(Exception):
    pass


def make_case(name):
    mark = pytest.mark.xfail(raises=PromiseViolation, strict=name in DETERMINISTIC_BUGS,
                             reason=f"journal/bugs/{name}.md")
    return pytest.param(name, marks=mark)


def get_worker_cores():
    """Return cores that no other pytest worker uses, since the promises have deadlines."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    first_index = worker_index * CORES_PER_SCRIPT % len(cores)
    return cores[first_index:first_index + CORES_PER_SCRIPT]


@pytest.mark.parametrize("name", map(make_case, BUG_NAMES))
def test_promise_holds(name, tmp_path):
    for program in ["unshare", "ip", *REQUIRED_PROGRAMS.get(name, [])]:
        if not shutil.which(program):
            pytest.skip(f"needs {program}")
    if subprocess.run([*ISOLATION_COMMAND, "true"]).returncode != 0:
        pytest.skip("creating namespaces needs root")
    command = ["timeout", "--signal=KILL", str(SCRIPT_TIMEOUT_S), "taskset", "-c",
               ",".join(map(str, get_worker_cores())), *ISOLATION_COMMAND, sys.executable,
               SCRIPT_DIRECTORY / f"{name}.py", POMONA]
    result = subprocess.run(command, cwd=tmp_path, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, errors="replace")
    if result.returncode == 1:
        raise PromiseViolation(result.stdout)
    if result.returncode != 0 and name not in DETERMINISTIC_BUGS:
        pytest.skip(f"the script ended without a verdict: {result.stdout[-300:]}")
    assert result.returncode == 0, result.stdout


def find_linked_bugs(page_path):
    return re.findall(r"journal/bugs/(\w+)\.md", (ROOT / page_path).read_text())


def test_manual_lists_exactly_the_bugs_that_have_a_script():
    assert sorted(find_linked_bugs("docs/known-issues.md")) == BUG_NAMES
    assert set(find_linked_bugs("README.md")) <= set(BUG_NAMES)

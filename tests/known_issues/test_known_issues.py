"""Runs the script of each open bug, as root. `make test-known-issues` selects this module.

A script takes the path of `pomona`. It exits with 1 while its bug exists, with 0 once its promise holds, and
with 2 if its set-up failed. CONTROL=1 leaves its trigger out. A test fails unless its script shows the bug.
"""
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

pytestmark = pytest.mark.known_issue

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
POMONA = Path(os.environ.get("POMONA_BIN", ROOT / "build/bin")) / "pomona"
SCRIPTS = sorted(path for path in (DIRECTORY / "scripts").glob("*.py") if not path.stem.endswith("_support"))
CORES_PER_SCRIPT = 4
# The end of the PID namespace also ends every router that a script has left running.
ISOLATION_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                     "bash", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "bash"]
# The trigger of a race can miss, so a script is repeated until it shows its bug or one of these limits ends.
MAX_ATTEMPT_COUNT = 20
TIMEOUT_S = 300
EXTENDED_TIMEOUT_S = 3600

# `make test-known-issues-extended` runs these. They can take many minutes, or need what their docstring says.
EXTENDED_SCRIPTS = {
    "churn_on_long_links_times_out_requests",
    "overload_collapses_network",
    "starved_checker_blames_routers",
    "upgrade_leaves_tunnel_down_in_full_network",
    # Any change of the routers can alter the timing of a seed, and the search for another takes long.
    *(script.stem for script in SCRIPTS if "exploration_support" in script.read_text()),
}


class PromiseViolation(Exception):
    pass


def make_case(script):
    marks = [pytest.mark.xfail(raises=PromiseViolation, strict=True, reason="an open bug")]
    if script.stem in EXTENDED_SCRIPTS:
        return pytest.param(script, EXTENDED_TIMEOUT_S, marks=[*marks, pytest.mark.extended], id=script.stem)
    return pytest.param(script, TIMEOUT_S, marks=marks, id=script.stem)


def get_worker_cores():
    """Return cores that no other pytest worker uses, since the promises have deadlines."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    first_index = worker_index * CORES_PER_SCRIPT % len(cores)
    return cores[first_index:first_index + CORES_PER_SCRIPT]


def run_isolated(command, timeout_s, directory):
    return subprocess.run(["timeout", "--signal=KILL", f"{timeout_s:.1f}", "taskset", "-c",
                           ",".join(map(str, get_worker_cores())), *ISOLATION_COMMAND, *command],
                          cwd=directory, env=os.environ | {"SCRATCH_DIRECTORY": str(directory)},
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True, errors="replace")


def check_promise(script, timeout_s, directory):
    """Raise PromiseViolation if an attempt shows the bug, and AssertionError if the last has no verdict."""
    # The status 1 of these programs must not pass for a script's.
    assert run_isolated(["true"], timeout_s, directory).returncode == 0, "creating namespaces needs root"
    deadline = time.monotonic() + timeout_s
    for _ in range(MAX_ATTEMPT_COUNT):
        result = run_isolated([sys.executable, DIRECTORY / "run_script.py", script, POMONA],
                              deadline - time.monotonic(), directory)
        if result.returncode == 1:
            raise PromiseViolation(result.stdout)
        print(f"{script.name} exited with {result.returncode}:\n{result.stdout}")
        if time.monotonic() > deadline - 1:
            break
    assert result.returncode == 0, f"no attempt showed the bug, and the last exited with {result.returncode}"


@pytest.mark.parametrize("script, timeout_s", map(make_case, SCRIPTS))
def test_promise_holds(script, timeout_s, tmp_path_factory):
    # A short path, since scripts create Unix sockets in it.
    check_promise(script, timeout_s, tmp_path_factory.mktemp("lab"))


@pytest.mark.parametrize("source, expected_error", [
    ("raise SystemExit(1)", PromiseViolation),
    ("import os\nif os.path.exists('marker'):\n    raise SystemExit(1)\nos.mkdir('marker')",
     PromiseViolation),
    ("raise SystemExit(2)", AssertionError),
    ("import missing_support", AssertionError),
], ids=["bug", "race", "failed_set_up", "exception"])
def test_only_the_verdict_of_a_script_counts_as_its_bug(source, expected_error, tmp_path):
    (tmp_path / "script.py").write_text(source)
    with pytest.raises(expected_error):
        check_promise(tmp_path / "script.py", TIMEOUT_S, tmp_path)


def test_readme_lists_exactly_the_open_bugs():
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    entries = {path.stem: path.read_text() for path in (ROOT / "journal/bugs").glob("*.md")}
    open_entries = {name: text for name, text in entries.items() if re.search("^Status: open", text, re.M)}
    assert set(re.findall(r"journal/bugs/(\w+)\.md", section)) == set(open_entries)
    script_names = {script.stem for script in SCRIPTS}
    assert script_names <= set(open_entries) | set(re.findall(r"\w+", " ".join(open_entries.values())))
    assert EXTENDED_SCRIPTS <= script_names

"""What `make install` and `make package` deliver, run away from the source and build directories."""
import json
import os
import re
import shutil
import subprocess

import pytest

from lab_harness import BIN_DIRECTORY, POMONA, SOURCE_DIRECTORY, make_ring, run_pomona, write_workload

BUILD_DIRECTORY = BIN_DIRECTORY.parent
COMPLETION_FILE = SOURCE_DIRECTORY / "packaging" / "pomona.bash"


def run_tool(*command, **options):
    """Return the output of a command that succeeds without a warning."""
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert (result.returncode, result.stderr) == (0, ""), result.stdout
    return result.stdout


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", directory], cwd=BUILD_DIRECTORY, check=True, timeout=300)
    (path,) = directory.glob("pomona_*.deb")
    return path


@pytest.fixture
def root(package, tmp_path):
    """A directory into which the package is extracted."""
    run_tool("dpkg-deb", "--extract", package, tmp_path / "root")
    return tmp_path / "root"


def test_demo_runs_the_workload_of_its_prefix_and_cleans_up(root, tmp_path, reserve_ports):
    workload = root / "usr/share/pomona/workloads/pomona-60"
    run_tool("diff", "-r", workload, SOURCE_DIRECTORY / "workloads/pomona-60")
    # A test has ports for 24 routers only.
    shutil.rmtree(workload)
    write_workload(workload, make_ring(5), [("video", "r0", "r2", 1000)])
    (tmp_path / "temporary").mkdir()
    result = subprocess.run([root / "usr/bin/pomona", "demo", "--json", "--base-port", str(reserve_ports())],
                            capture_output=True, text=True, timeout=180, cwd="/",
                            env={"TMPDIR": tmp_path / "temporary"})
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert (report["routers"], report["initial"]["acknowledged"]) == (5, 1)
    assert list((tmp_path / "temporary").iterdir()) == []


def test_package_follows_debian_policy(package):
    result = subprocess.run(["lintian", "--fail-on", "error,warning", package], capture_output=True,
                            text=True, timeout=300)
    assert result.returncode == 0, result.stdout


def test_links_of_the_packaged_manual_lead_to_packaged_files(root):
    directory = root / "usr/share/doc/pomona"
    for page in [*directory.glob("*.md"), *directory.glob("docs/**/*.md")]:
        for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text()):
            assert (page.parent / target).exists(), f"{page.name} links to {target}"


def test_purge_disables_the_units(package, tmp_path):
    run_tool("dpkg-deb", "--control", package, tmp_path / "control")
    directory = tmp_path / "etc/systemd/system/multi-user.target.wants"
    directory.mkdir(parents=True)
    for name in ("pomonad@lax-1.service", "pomona-forward@lax-1.service", "ssh.service"):
        (directory / name).symlink_to("unit")
    run_tool(tmp_path / "control/postrm", "purge", env={"DPKG_ROOT": tmp_path, "PATH": os.environ["PATH"]})
    assert [path.name for path in directory.iterdir()] == ["ssh.service"]


def test_install_expands_a_tilde_that_the_shell_has_left():
    commands = subprocess.run(["make", "--dry-run", "--assume-old=build", "install", "PREFIX=~/.local"],
                              cwd=SOURCE_DIRECTORY, env={"PATH": os.environ["PATH"], "HOME": "/home/user"},
                              capture_output=True, text=True, check=True, timeout=60).stdout
    assert '--prefix "/home/user/.local"' in commands


def test_systemd_accepts_the_unit(root):
    unit = (root / "usr/lib/systemd/system/pomonad@.service").read_text()
    instance = root / "pomonad@lax-1.service"
    instance.write_text(unit.replace("=pomonad ", f"={root}/usr/bin/pomonad "))
    assert "Slice=system-pomonad.slice" in unit
    forwarder = root / "pomona-forward@lax-1.service"
    forwarder.write_text((root / "usr/lib/systemd/system/pomona-forward@.service").read_text()
                         .replace("=pomona ", f"={root}/usr/bin/pomona "))
    for path in (instance, forwarder, root / "usr/lib/systemd/system/system-pomonad.slice"):
        assert run_tool("systemd-analyze", "verify", "--man=no", "--recursive-errors=no", path) == ""


def test_unit_offers_no_writable_directory_that_a_stop_deletes(root):
    lines = (root / "usr/lib/systemd/system/pomonad@.service").read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines if re.match(r"\w+=", line))
    assert settings["ProtectSystem"] == "strict"
    assert not {"PrivateTmp", "DynamicUser", "TemporaryFileSystem", "RuntimeDirectory"} & set(settings)


def test_man_pages_render_and_cover_the_options(root):
    def render_page(name):
        return run_tool("man", "--warnings", "--manpath", root / "usr/share/man", name,
                        env={"PATH": os.environ["PATH"], "MANWIDTH": "200", "LC_ALL": "C"})

    commands = run_pomona("complete", "--", "").stdout.split()
    assert {"tunnel", "lab", "dashboard"} <= set(commands)
    for command in commands:
        assert f"pomona-{command}(1)" in render_page("pomona")
        assert f"pomona {command} [OPTIONS]" in render_page(f"pomona-{command}")
    assert "--diverse-from" in render_page("pomona-tunnel")
    for option in re.findall(r"--[a-z-]+", run_tool(root / "usr/bin/pomonad", "--help")):
        assert option in render_page("pomonad")


@pytest.mark.parametrize("line, expected", [
    ("tun", ["tunnel"]),
    ("--lab tunnel tunnel tr", ["trace"]),
    ("tunnel add a/b --bi", ["--bidirectional"]),
    ("tunnel list --inv", ["--inventory"]),
    ("tunnel list --state ''", ["down", "up"]),
    ("--inventory ''", []),
    ("man", []),
])
def test_bash_completes_commands_options_and_values(line, expected):
    script = f"""source "$1"; COMP_WORDS=(pomona {line}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
                 _complete_pomona "$2"; echo "${{COMPREPLY[@]}}" """
    assert run_tool("bash", "-c", script, "bash", COMPLETION_FILE, POMONA).split() == expected

"""Runs the commands of docs/tutorial.md as they are written, with the test's own directories and ports."""
import re
import subprocess

from lab_harness import BIN_DIRECTORY, HAS_SWITCH, SOURCE_DIRECTORY

TUTORIAL = (SOURCE_DIRECTORY / "docs" / "tutorial.md").read_text()


def list_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", TUTORIAL, re.MULTILINE | re.DOTALL)


def test_commands_succeed_and_print_what_the_page_shows(create_lab, tmp_path):
    lab = create_lab()
    script = "".join(block for block in list_blocks("sh") if HAS_SWITCH or "--forwarding" not in block)
    script = script.replace("$PWD/build/bin", str(BIN_DIRECTORY))
    script = script.replace("/tmp/tutorial/lab", str(lab.directory))
    script = script.replace("/tmp/tutorial", str(tmp_path / "tutorial"))
    script = script.replace("lab up ", f"lab up --base-port {lab.base_port} ")
    script = re.sub(r"(.*)# Status 1", r"\1 && exit 9; test $? = 1", script)
    result = subprocess.run(["bash", "-exc", script], cwd=SOURCE_DIRECTORY, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, timeout=300)
    assert result.returncode == 0, result.stdout
    for excerpt in "...\n".join(list_blocks("text")).split("...\n"):
        assert excerpt in result.stdout


def test_quoted_tables_are_those_of_the_examples():
    tables = [path.read_text() for path in (SOURCE_DIRECTORY / "examples").glob("*.csv")]
    assert [any(table.startswith(block) for table in tables) for block in list_blocks("csv")] == [True, True]

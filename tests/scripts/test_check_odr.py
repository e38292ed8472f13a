"""scripts/check_odr.py, which `make lint` runs on the whole repository."""
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts" / "check_odr.py"


def check_files(directory, first_text, second_text):
    (directory / "src").mkdir()
    files = {"src/first.h": first_text, "src/second.cc": second_text}
    for name, text in files.items():
        (directory / name).write_text(f"namespace pomona {{\n{text}\n}}\n")
    return subprocess.run([SCRIPT, *files], cwd=directory, capture_output=True, text=True)


@pytest.mark.parametrize("first_text, second_text", [
    ("class Table { int size; };", "struct Table { long size; };"),
    ("inline int get_limit() { return 1; }", "inline int get_limit() { return 2; }"),
    ("inline constexpr int kLimit = 1;", "inline constexpr int kLimit = 2;")])
def test_reports_a_name_with_two_definitions(tmp_path, first_text, second_text):
    result = check_files(tmp_path, first_text, second_text)
    assert result.returncode == 1
    assert "is defined in both src/first.h and src/second.cc" in result.stdout


@pytest.mark.parametrize("second_text", [
    "namespace { struct Table {}; }", "namespace verify { struct Table {}; }", "class Table;"])
def test_accepts_other_namespaces_and_declarations(tmp_path, second_text):
    assert check_files(tmp_path, "class Table {};", second_text).returncode == 0

"""CI does not run `make test-mutations`, so this test detects a patch that a refactoring has outdated."""
import subprocess

import pytest

from check_mutations import PATCH_DIRECTORY, REPOSITORY, make_patch_command


@pytest.mark.parametrize("name", sorted(path.stem for path in PATCH_DIRECTORY.glob("*.patch")))
def test_patch_applies(name):
    result = subprocess.run(make_patch_command(name, "--dry-run"), cwd=REPOSITORY, capture_output=True,
                            text=True)
    assert result.returncode == 0, f"refresh {name}.patch:\n{result.stdout}{result.stderr}"

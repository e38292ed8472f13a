"""The alert rules on synthetic series."""
import subprocess
from pathlib import Path

import yaml

TESTS_FILE = Path(__file__).with_name("alerts_test.yml")


def test_rules_pass_their_unit_tests():
    result = subprocess.run(["promtool", "test", "rules", TESTS_FILE], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_every_rule_fires_in_a_unit_test():
    tests = yaml.safe_load(TESTS_FILE.read_text())
    (group,) = yaml.safe_load((TESTS_FILE.parent / tests["rule_files"][0]).read_text())["groups"]
    fired_alerts = {check["alertname"] for test in tests["tests"] for check in test["alert_rule_test"]
                    if check["exp_alerts"]}
    assert fired_alerts == {rule["alert"] for rule in group["rules"]}

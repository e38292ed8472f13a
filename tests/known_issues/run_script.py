"""Usage: run_script.py SCRIPT POMONA

Runs a script, and exits with 2 after an uncaught exception. Python's own status 1 would count as its bug.
"""
import runpy
import sys
import traceback
from pathlib import Path

del sys.argv[0]
sys.path[0] = str(Path(sys.argv[0]).resolve().parent)
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)

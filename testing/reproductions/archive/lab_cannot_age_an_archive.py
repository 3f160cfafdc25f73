"""Runs the smallest `wrenfield-lab age --archive`. BROKEN unless it archives some history, and then times everything."""

import subprocess as sp
import tempfile

from group import BINARY, verdict

with tempfile.TemporaryDirectory() as out:
    options = ["--out", f"{out}/age", "--reports", "100000", "--hours", "26", "--archive"]
    done = sp.run([f"{BINARY}-lab", "age", *options], capture_output=True, text=True, check=False)
print(done.stdout, done.stderr)
said = ["went to the archive", "requests to the store", "rebuild on an empty disk", "restart of all five"]
verdict(done.returncode or not all(it in done.stdout for it in said), f"it exited with {done.returncode}")

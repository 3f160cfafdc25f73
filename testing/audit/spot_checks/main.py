"""Tries promises that no record of clients can show, each on a group of its own. See ../README.md."""

import argparse
import importlib
import os
import re
import subprocess as sp
import sys
import time
from multiprocessing.pool import ThreadPool
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[1:1] = [str(HERE.parents[1] / "reproductions/lib"), str(HERE.parents[2] / "examples/python")]

from group import verdict

MODULES = "lasting operating protocol library failover store sink security features lying_server stolen_admin"
CHECKS = {
    name: check
    for module in MODULES.split()
    for name, check in vars(importlib.import_module(module)).items()
    if callable(check) and re.match(r"P\d", check.__doc__ or "")
}


def holds(name):
    """In a process of its own, whose end stops its servers."""
    began, command = time.monotonic(), [sys.executable, "-B", __file__, "--here", name]
    done = sp.run(command, stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    title = f"{CHECKS[name].__doc__.splitlines()[0]}: {name}, {time.monotonic() - began:.0f} s"
    print(f"{'FAILED' if done.returncode else 'ok'} {title}\n{done.stdout}", end="", flush=True)
    return done.returncode == 0


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("checks", nargs="*", help="names of checks or of their files, or promises such as P52")
parser.add_argument("--at-once", type=int, default=4)
parser.add_argument("--here", help=argparse.SUPPRESS)
options = parser.parse_args()
os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
# Servers keep their restart proofs only on a tmpfs, and without those every crash counts as a reboot.
os.environ.setdefault("TMPDIR", "/dev/shm")
os.chdir(HERE.parents[2])
if options.here:
    CHECKS[options.here]()
else:
    chosen = [
        name
        for name, check in CHECKS.items()
        if not options.checks
        or {name, check.__module__, *re.findall(r"P\d+", check.__doc__)} & set(options.checks)
    ]
    results = ThreadPool(options.at_once).map(holds, chosen, chunksize=1)
    verdict(not (results and all(results)), f"{sum(results)} of {len(results)} checks passed")

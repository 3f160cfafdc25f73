"""The small steps that a case is told in."""

import sys
import time

CONTROL = "--control" in sys.argv


def need(fact, what):
    if not fact:
        sys.exit(f"set-up failed: {what}")
    return fact


def until(check, seconds=30):
    ends = time.monotonic() + seconds
    while not (found := check()) and time.monotonic() < ends:
        time.sleep(0.2)
    return found


def say(group, *args, **options):
    done = group.run(*args, **{"input": "", **options})
    print("$", *args, "->", done.returncode, (done.stdout + done.stderr).strip()[-600:], flush=True)
    return done

"""Runs one job, ends whatever it left running, and prints the CPU seconds that all of it took.

Usage: supervise.py TIMEOUT_S CORE,... COMMAND...
The job's output goes to standard error, and its exit status is ours.
With WRENFIELD_CI_PAUSES=1, the job's first process is paused now and then, while its children run on.
"""

import contextlib
import ctypes
import os
import random
import resource
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
LONGEST_PAUSE_S = 0.3
MEAN_GAP_S = 2


def children() -> Iterator[int]:
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                yield int(pid)


def end_orphans() -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                for child in children():
                    os.kill(child, signal.SIGKILL)
                time.sleep(0.05)


def pause_at_random(job: int) -> None:
    """Servers are left alone, since a case may have paused one itself."""
    with contextlib.suppress(ProcessLookupError):
        process = os.pidfd_open(job)
        while True:
            time.sleep(random.expovariate(1 / MEAN_GAP_S))
            signal.pidfd_send_signal(process, signal.SIGSTOP)
            time.sleep(random.uniform(0, LONGEST_PAUSE_S))
            signal.pidfd_send_signal(process, signal.SIGCONT)


def main() -> None:
    timeout_s, cores, *command = sys.argv[1:]
    os.sched_setaffinity(0, map(int, cores.split(",")))
    # Orphans become our children, so their time is counted, and none escapes by starting a session.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    # Python ignores some of these, as a shell does for what it runs in the background, and that is inherited.
    ignored = signal.SIGINT, signal.SIGQUIT, signal.SIGPIPE, signal.SIGXFSZ
    to_stderr = [(os.POSIX_SPAWN_DUP2, 2, 1)]
    job = os.posix_spawnp(
        command[0], command, os.environ, file_actions=to_stderr, setsid=True, setsigdef=ignored
    )

    def end_job(number: int, _: object) -> None:
        print(f"ended after {timeout_s} s" if number == signal.SIGALRM else "interrupted", file=sys.stderr)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(job, signal.SIGKILL)

    for number in signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, end_job)
    signal.alarm(int(timeout_s))
    if os.environ.get("WRENFIELD_CI_PAUSES"):
        threading.Thread(target=pause_at_random, args=[job], daemon=True).start()
    while (ended := os.wait())[0] != job:
        pass
    signal.alarm(0)
    end_orphans()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(usage.ru_utime + usage.ru_stime)
    sys.exit(os.waitstatus_to_exitcode(ended[1]))


if __name__ == "__main__":
    main()

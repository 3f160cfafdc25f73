"""Restarts the broker after a helper has been given its producer id, and before its first record has left.

A broker that has forgotten that id may take the record, in a transaction that nothing will ever end. No later
helper could then read the lane's cursors. Usage: restart_during_takeover.py WRENFIELD_KAFKA
"""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGTERM

from rig import Broker

STOP_AT_THE_FIRST_RECORD = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    static int seen;
    for (struct iovec *it = message->msg_iov; it < message->msg_iov + message->msg_iovlen; it++)
        if (memmem(it->iov_base, it->iov_len, "taken over", 10) && !seen++) raise(SIGSTOP);
    return ((typeof(sendmsg) *)dlsym(RTLD_NEXT, "sendmsg"))(fd, message, flags);
}"""


def main():
    with tempfile.TemporaryDirectory() as scratch:
        broker, shim, properties = Broker(Path(scratch)), f"{scratch}/stop.so", Path(scratch, "properties")
        broker.create("reports")
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
        subprocess.run(compiler, input=STOP_AT_THE_FIRST_RECORD, text=True, check=True)
        # Or it might give up before it had found the broker again.
        properties.write_text("reconnect.backoff.max.ms=200")
        flags = f"--brokers {broker.address} --topic reports --cursor-topic cursors --lane 0 --lanes 1"
        helper = [sys.argv[1], *flags.split(), "--properties", properties]

        first = subprocess.Popen(helper, stdin=subprocess.DEVNULL, env=os.environ | {"LD_PRELOAD": shim})
        assert os.WIFSTOPPED(os.waitpid(first.pid, os.WUNTRACED)[1]), "the helper sent no record"
        broker.process.end(SIGTERM)
        first.send_signal(SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.wait(5)
        broker.start()
        first.wait(60)

        second = subprocess.run(helper, input="", capture_output=True, text=True, timeout=120)
        broker.process.end(SIGKILL)
        assert second.stdout.startswith("ready"), second.stderr
    print("a lane goes on after its broker restarted during a takeover")


if __name__ == "__main__":
    main()

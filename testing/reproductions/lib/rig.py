"""Adds to group.py: a runtime directory for each server, reboots, and a preloaded library that skews
clocks and hangs or fails syncs."""

import glob
import os
import shutil
import subprocess as sp

from group import Group

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static int dial(const char *name, char *text) {
    char path[300]; snprintf(path, sizeof path, "%s.%s", getenv("DIALS"), name);
    int fd = open(path, O_RDONLY); if (fd < 0) return 0;
    int n = read(fd, text, 99); close(fd); text[n > 0 ? n : 0] = 0; return n > 0;
}
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    char text[100]; int done = real(id, t);
    if (id == CLOCK_REALTIME && dial("clock", text)) t->tv_sec += atoll(text);
    return done;
}
int fdatasync(int fd) {  /* Hangs while the dial `hang` holds part of the file's path. */
    static int (*real)(int); if (!real) real = dlsym(RTLD_NEXT, "fdatasync");
    char text[100], link[40], path[300] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    while (dial("hang", text) && readlink(link, path, 299) > 0 && strstr(path, text)) usleep(50000);
    return real(fd);
}
"""


class Rig(Group):
    def __init__(self, *args, shim=False, **options):
        super().__init__(*args, **options)
        self.shim = shim and f"{self.root}/shim.so"
        if shim:
            sp.run(
                ["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", self.shim, "-ldl"],
                input=SHIM,
                text=True,
                check=True,
            )

    def start(self, *servers):
        for server in servers:
            env = {
                **os.environ,
                "RUNTIME_DIRECTORY": f"{self.root}/run{server}",
                "DIALS": f"{self.root}/dial{server}",
            }
            log = open(f"{self.root}/server{server}.log", "a")
            env.update({"LD_PRELOAD": self.shim} if self.shim else {})
            self.servers[server] = sp.Popen(self.server_command(server), stdout=log, stderr=log, env=env)

    def power_off(self, *servers):
        self.kill(*servers)
        for server in servers:
            shutil.rmtree(f"{self.root}/run{server}", ignore_errors=True)

    def dial(self, name, value, *servers):
        for server in servers:
            open(f"{self.root}/dial.new", "w").write(str(value))
            os.rename(f"{self.root}/dial.new", f"{self.root}/dial{server}.{name}")

    def cap(self, mib, *servers):
        for server in servers:
            self.edit(self.config(server), r"\[tuning\]", f"[tuning]\ncapacity_mib = {mib}")

    def show(self, label):
        status = self.status()
        print(f"[{label}] {status.get('condition')}", *status.get("advice", []), sep="\n    ", flush=True)
        return status


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), offset)


def end_of_log(folder):
    """The newest file of a server's log, and an offset in the last batch that has been written to it."""
    path = max(glob.glob(f"{folder}/log/*.raftlog"))
    return path, len(open(path, "rb").read().rstrip(b"\0")) - 2


def behind_proxies(group, cuts_lose_what_is_sent=False):
    """Carries peers' connections. Set `group.delay = lambda from, to: seconds`, or None to cut that link."""
    import asyncio
    import threading

    group.delay = lambda a, b: 0

    async def pump(reader, writer, a, b):
        loop, due = asyncio.get_running_loop(), 0
        try:
            while (data := await reader.read(1 << 16)) and (delay := group.delay(a, b)) is not None:
                due = max(due + 1e-6, loop.time() + delay)
                loop.call_at(
                    due,
                    lambda data=data: (
                        writer.is_closing()
                        or (cuts_lose_what_is_sent and group.delay(a, b) is None)
                        or writer.write(data)
                    ),
                )
        except OSError:
            pass
        loop.call_at(due + 1e-3, writer.close)

    async def carry(reader, writer):
        a, b = (int(writer.get_extra_info(end)[0].split(".")[-1]) for end in ("peername", "sockname"))
        try:
            far_reader, far_writer = await asyncio.open_connection(f"{group.net}.{b}", 27111)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, far_writer, a, b), pump(far_reader, writer, b, a))

    async def main():
        await (
            await asyncio.start_server(carry, [f"{group.net}.{n}" for n in range(1, group.count + 1)], 27101)
        ).serve_forever()

    for server in range(1, group.count + 1):
        group.edit(group.config(server), r":27101", ":27111")
        group.edit(group.config(server), r"(?m)^id = ", f'dial_from = "{group.net}.{server}"\nid = ')
    threading.Thread(target=lambda: asyncio.run(main()), daemon=True).start()
    return group

"""A name has three addresses. One refuses, one is silent, and the last is a server's. A preloaded library resolves it.

api: a command is given it as --api. send, python: `wrenfield send`, or the example vehicle, is given it."""

import os
import socket
import subprocess as sp
import sys

from group import Group, verdict

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || strcmp(name, "group.test")) return real(name, port, hints, found);
    const char *hosts[] = {"::1", NET ".9", NET ".1"};
    for (int nth = 0; nth < 3; nth++)
        if (!real(hosts[nth], port, hints, found))
            while (*found) found = &(*found)->ai_next;
    return 0;
}
"""
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
library = f"{group.root}/resolver.so"
compiler = ["cc", "-shared", "-fPIC", f'-DNET="{group.net}"', "-xc", "-", "-o", library, "-ldl"]
sp.run(compiler, input=RESOLVER, text=True, check=True)
silent = socket.create_server((f"{group.net}.9", 27102))
command = {
    "api": group.command("vehicles", "--api", "group.test:27102"),
    "send": group.command("send", "van", "--to", "group.test:27100"),
    "python": [
        sys.executable,
        "examples/python/send.py",
        f"{group.dir}/vehicles/van/credentials.json",
        "group.test:27100",
    ],
}[sys.argv[1]]
done = sp.run(
    command, input="report\n", env={**os.environ, "LD_PRELOAD": library}, capture_output=True, text=True
)
has_worked = (
    "van" in done.stdout if sys.argv[1] == "api" else len(group.must("query", "van").splitlines()) == 1
)
verdict(done.returncode or not has_worked, f"it exits {done.returncode}: {done.stderr}")

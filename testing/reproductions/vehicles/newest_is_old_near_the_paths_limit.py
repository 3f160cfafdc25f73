"""A backlog of 214-byte lines, and 5 s later an urgent one, wait in a tunnel. The path then takes 256 bytes.
`vehicles --newest` must give the urgent one. The control's lines have 200 bytes.
With `spell`, the lines have 700 bytes, and the path is of full width once the last line has been lost for two of its tests."""

import json
import socket
import subprocess as sp
import sys
import threading
import time

from group import Group, need, noise, verdict

CONTROL, SPELL = "--control" in sys.argv, "spell" in sys.argv
g = Group([1] * 5).found()
g.must("enroll", "van")
(link := socket.socket(type=socket.SOCK_DGRAM)).bind((f"{g.net}.99", 0))
server, has_coverage = (f"{g.net}.1", 27100), False


def carry():
    van, tests, has_dropped = None, 0, False
    while True:
        data, source = link.recvfrom(2000)
        if source == server:
            link.sendto(data, van)
        elif has_coverage and len(data) > 256 and not (SPELL and (CONTROL or tests >= 2)):
            has_dropped = True
        elif has_coverage:
            van, tests, has_dropped = source, tests + has_dropped, False
            link.sendto(data, server)


threading.Thread(target=carry, daemon=True).start()
command = g.command("send", "van", "--to", "%s:%d" % link.getsockname(), "--urgent", "!", "--patience", 120)
send = sp.Popen(command, stdin=sp.PIPE, text=True)
lines = noise(1, 700) if SPELL else [it[: 200 if CONTROL else 214] for it in noise(3)]
print(*lines, sep="\n", file=send.stdin, flush=True)
time.sleep(5)
print("!crash", file=send.stdin)
send.stdin.close()
time.sleep(3)
has_coverage = True
need(send.wait() == 0, "send")
ages = [
    (it["text"][:6], it["received_ms"] - it.get("made_ms", it["received_ms"]))
    for it in json.loads(g.must("query", "van", "--format", "json"))
]
shown = g.must("vehicles", "--newest").splitlines()[-1]
verdict("!crash" not in shown, f"the ages are {ages}, and --newest gives {shown}")

"""One reader opens 500 connections, which is within its share. Each asks for pages of the feed and then
stops reading, as a consumer does whose own output has blocked. How much memory does the server keep for
them, and does it ever let go? `control`: the same requests, with every answer read."""

import http.client
import json
import os
import re
import resource
import socket
import ssl
import sys
import time

from group import Group, verdict

CONNECTIONS, PAGES, CONTROL = 500, int(os.environ.get("PAGES", 1)), "control" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
group = Group([1] * 5).found()
group.must("enroll", "van")
group.must("credential", "issue", "reader", "dashboard", "--out", f"{group.root}/reader")
group.must("quota", "--backlog", 100_000)
assert group.send("van", [f'{{"kmh":{n % 90}}}' for n in range(40_000)], 1)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
context.load_cert_chain(f"{group.root}/reader/cert.pem", f"{group.root}/reader/key.pem")


def connect(server):
    host, port = group.addresses(server)[2].split(":")
    plain = socket.socket()
    plain.settimeout(30)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)  # As on Ethernet. Loopback's is 64 kB.
    plain.connect((host, int(port)))
    link = http.client.HTTPSConnection(host, int(port))
    link.sock = context.wrap_socket(plain)
    return link


def get(link, path):
    link.request("GET", path)
    return link.getresponse().read()


def mib(server):
    return (
        int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{group.servers[server].pid}/status").read())[1]) >> 10
    )


cursors = json.loads(get(connect(1), "/v1/feed"))["cursors"]
size, server, cursor = max(
    (len(get(connect(n), f"/v1/feed/{it}")), n, it) for n in range(1, 6) for it in cursors
)
before, links = mib(server), []
print(f"a page from server {server} has {size >> 10} KiB; it has {before} MiB")
for _ in range(CONNECTIONS):
    links.append(connect(server))
    if CONTROL:
        [get(links[-1], f"/v1/feed/{cursor}") for _ in range(PAGES)]
    else:
        links[-1].sock.sendall(f"GET /v1/feed/{cursor} HTTP/1.1\r\nHost: x\r\n\r\n".encode() * PAGES)
        time.sleep(0.04)
for waited in range(0, 81, 20):
    time.sleep(20 * bool(waited))
    print(f"after {waited} s: {mib(server)} MiB", flush=True)
held = mib(server) - before
verdict(held > 512, f"80 s after the reader's last request, the server still keeps {held} MiB for it")

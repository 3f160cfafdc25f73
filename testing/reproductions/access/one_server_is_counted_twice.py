"""A new site's shard may serve only once over two thirds of the servers hold the claim to its number, or two logs could
have one prefix and grant the same nonces. Six of nine are running here, which is too few. The address of one that is
down leads to one that is up, as a host name may on Kubernetes. That one must not be counted twice, there or in `status`
and `credential revoke`."""

import contextlib
import re
import socket
import threading

from group import Group, is_refused, verdict

group = Group([1] * 5).found()


def api_of(server):
    host, port = group.addresses(server)[2].split(":")
    return host, int(port)


def pass_on(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def lead_to_server_1(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(api_of(1))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pass_on, args=pair, daemon=True).start()


group.must("credential", "issue", "reader", "leaver")
for server in 6, 7, 8:
    group.must("add", "--site", f"s{server - 5}", "--listen", ",".join(group.addresses(server)))
threading.Thread(target=lead_to_server_1, args=[socket.create_server(api_of(6))], daemon=True).start()
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(9)))
group.tune(9)
group.start(9)
group.await_answers(9)

added = group.run("add", "--resume", 9)
print(added.stdout, added.stderr)
is_confirmed = not is_refused(added, "over two thirds")
reached = int(re.search(r"reached (\d) of 9", group.must("credential", "revoke", "leaver"))[1])
state = re.search(r"(?m)^ +6 +s1\.2 +(\S+)", group.run("status").stdout)[1]
verdict(
    is_confirmed or reached > 6 or state == "healthy",
    f"with six of nine running, the shard is confirmed: {is_confirmed}; a revocation reached {reached}; server 6 is {state}",
)

"""The first server that a command asks says that it is healthy, and answers nothing else. The next one is well.

silent: the first eight accept connections and say nothing, as the servers of a frozen site do."""

import http.server
import socket
import ssl
import sys
import threading

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("enroll", "stolen")


class Hung(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path != "/v1/health":
            threading.Event().wait()
        self.wfile.write(b'HTTP/1.0 200 OK\r\nContent-Length: 9\r\n\r\n"healthy"')


if "silent" in sys.argv:
    listeners = [socket.create_server((f"{group.net}.9", 0)) for _ in range(8)]
else:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{group.dir}/servers/1/cert.pem", f"{group.dir}/servers/1/key.pem")
    hung = http.server.ThreadingHTTPServer((f"{group.net}.9", 0), Hung, bind_and_activate=False)
    hung.socket = context.wrap_socket(socket.create_server(hung.server_address), server_side=True)
    threading.Thread(target=hung.serve_forever, daemon=True).start()
    listeners = [hung.socket]
addresses = [f"{group.net}.9:{it.getsockname()[1]}" for it in listeners]
addresses += [group.addresses(it)[2] for it in (2, 3, 4, 5)]
done = group.run("vehicles", "--api", ",".join(addresses))
verdict("stolen" not in done.stdout, f"`vehicles` exits {done.returncode}: {done.stderr}")

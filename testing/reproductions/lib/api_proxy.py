"""Stands between the commands and the servers' APIs, so that a state which lasts a moment can be made to last."""

import http.server
import json
import socketserver
import ssl
import threading

from https import connect


def behind_api_proxies(group, servers):
    """Call it before they start. Set `group.alter = lambda server, path, answer: None` to change answers in place.
    Every call is passed on as the admin's."""
    group.alter = lambda *_: None
    for server in servers:
        group.edit(group.config(server), ":27102", ":27112")
        threading.Thread(target=Proxy(group, server).serve_forever, daemon=True).start()
    return group


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True

    def __init__(self, group, server):
        super().__init__((f"{group.net}.{server}", 27102), Handler)
        self.group, self.id, self.tls = group, server, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        folder = f"{group.dir}/servers/{server}"
        self.tls.load_cert_chain(f"{folder}/cert.pem", f"{folder}/key.pem")

    def finish_request(self, request, address):
        # To the caller, a server that is down has hung up.
        try:
            link = connect(self.group, self.id, "admin", timeout=60)
            link.port = 27112
            link.connect()
            with self.tls.wrap_socket(request, server_side=True) as secured:
                Handler(secured, address, (self, link))
        except (OSError, http.client.HTTPException):
            pass


class Handler(http.server.BaseHTTPRequestHandler):
    def pass_on(self):
        proxy, link = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        link.request(self.command, self.path, body or None, dict(self.headers))
        response = link.getresponse()
        text = response.read()
        if response.status == 200 and self.command == "GET":
            answer = json.loads(text)
            proxy.group.alter(proxy.id, self.path, answer)
            text = json.dumps(answer).encode()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(text))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = do_PUT = do_DELETE = pass_on

"""Calls a server's API with a credentials folder."""

import http.client
import json
import ssl

NO_WAIT = {"Prefer": "wait=0"}


def connect(group, server, folder, timeout=10):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if folder:
        folder = folder if folder.startswith("/") else f"{group.dir}/{folder}"
        context.load_cert_chain(f"{folder}/cert.pem", f"{folder}/key.pem")
    host, port = group.addresses(server)[2].split(":")
    return http.client.HTTPSConnection(host, int(port), context=context, timeout=timeout)


def is_in_force(status, answer):
    """For the outcome of a revocation, an erasure or a new key, whether or not that is safe yet."""
    return (status, answer) == (200, {"waiting_for": []}) or (
        status == 503 and "NotBackedUp" in answer.get("refusal", "")
    )


def call(group, server, folder, method, path, body=..., headers=(), timeout=10, connection=None):
    """The status and the answer, or 0 and the error if there was none."""
    link = connection or connect(group, server, folder, timeout)
    try:
        data = None if body is ... else body if isinstance(body, bytes) else json.dumps(body)
        link.request(method, path, data, {"Content-Type": "application/json", **dict(headers)})
        response = link.getresponse()
        text = response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection or link.close()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text.decode(errors="replace")


def dead(group):
    return [server for server, process in sorted(group.servers.items()) if process.poll() is not None]


def panics(group):
    lines = [
        line
        for server in range(1, group.count + 1)
        for line in open(f"{group.root}/server{server}.log", errors="replace")
    ]
    return sorted(
        {(line + after).strip()[-300:] for line, after in zip(lines, lines[1:] + [""]) if "panicked" in line}
    )

"""A reader of a group's HTTPS API."""

import http.client
import json
import ssl


class Reader:
    def __init__(self, group, server):
        tls = ssl.create_default_context(cafile=f"{group.dir}/reader/root.pem")
        tls.load_cert_chain(f"{group.dir}/reader/cert.pem", f"{group.dir}/reader/key.pem")
        tls.check_hostname, tls.verify_flags = False, ssl.VERIFY_DEFAULT
        self.connection = http.client.HTTPSConnection(group.addresses(server)[2], context=tls, timeout=30)

    def get(self, path, lines=False):
        """The status and the body."""
        try:
            self.connection.request(
                "GET", f"/v1/{path}", headers={"Accept": "application/x-ndjson"} if lines else {}
            )
            response = self.connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, {"error": repr(error)}
        return response.status, [
            *map(json.loads, body.splitlines())
        ] if lines and response.status == 200 else json.loads(body)

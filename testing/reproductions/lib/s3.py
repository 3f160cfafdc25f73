"""An S3 bucket in memory, which can be slow or refuse some requests."""

import http.server
import os
import re
import threading
import time
import urllib.parse

objects, gets, delay_s, denies = {}, [0], [0], [lambda method, key: False]


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    log_message = lambda *_: None

    def answer(self):
        url, status, extra = urllib.parse.urlparse(self.path), 200, {}
        key, body = url.path[len("/lake/") :], self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(delay_s[0])
        if denies[0](self.command, key):
            status, body = 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        elif self.command == "PUT":
            objects[key], body = body, b""
        elif self.command == "DELETE":
            objects.pop(key, None)
        elif not key:
            prefix = urllib.parse.parse_qs(url.query).get("prefix", [""])[0]
            row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            body = "".join(row.format(k, len(v)) for k, v in list(objects.items()) if k.startswith(prefix))
            body = f"<ListBucketResult>{body}</ListBucketResult>".encode()
        elif key not in objects:
            status = 404
        else:
            body = objects[key]
            if span := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
                first, last = int(span[1]), min(int(span[2]), len(body) - 1)
                status, extra, body = (
                    206,
                    {"Content-Range": f"bytes {first}-{last}/{len(body)}"},
                    body[first : last + 1],
                )
                gets[0] += 1
        self.send_response(status)
        for name, value in {"ETag": '"x"', "Content-Length": len(body), **extra}.items():
            self.send_header(name, value)
        self.end_headers()
        self.command == "HEAD" or self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_DELETE = answer


store = http.server.ThreadingHTTPServer(("127.77.31.9", 0), S3)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ.update(AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b")
URL = f"s3://lake?region=x&endpoint=http://127.77.31.9:{store.server_port}"

"""The servers' HTTPS API, and readers that keep querying it."""

import base64
import http.client
import json
import random
import ssl
import threading
import time

from group import API_PORT
from record import Read, Refused

UNANSWERED = (OSError, http.client.HTTPException)
UNAVAILABLE = 503


def tls_context(root_from, identity_from=None):
    context = ssl.create_default_context(cafile=root_from / "root.pem")
    context.check_hostname = False  # certificates name servers, not addresses
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    if identity_from:
        context.load_cert_chain(identity_from / "cert.pem", identity_from / "key.pem")
    return context


def overload_in(problem):
    refusal = json.loads(problem).get("refusal")
    return refusal.get("Overloaded") if isinstance(refusal, dict) else None


class Connection:
    def __init__(self, host, context, timeout_s=3):
        self.host = host
        self.refusal = None  # of the latest call
        self._http = http.client.HTTPSConnection(host, API_PORT, context=context, timeout=timeout_s)

    def call(self, method, path, body=None):
        """The status and body, or (None, None) if there is no answer."""
        self.refusal = None
        try:
            self._http.request(method, path, body, {"Content-Type": "application/json"} if body else {})
            response = self._http.getresponse()
            answer = response.read()
        except UNANSWERED:
            self._http.close()
            return None, None
        if response.status == UNAVAILABLE:
            retry_after = response.getheader("Retry-After")
            self.refusal = Refused(time.monotonic(), self.host, retry_after, overload_in(answer))
        return response.status, answer

    def read(self, session, first=0, limit=None):
        """A query, followed from page to page up to the end that its first page gave. None if refused."""
        began, reports, end, expired = time.monotonic(), [], None, False
        while end is None or len(reports) < min(end - first, limit or end):
            bound = f"&limit={limit - len(reports)}" if limit else ""
            path = f"/v1/sessions/{session:016x}/reports?from={first + len(reports)}{bound}"
            status, body = self.call("GET", path)
            if status != 200:
                return None
            page = json.loads(body)
            if "kept_from" in page:
                first, reports, expired = page["kept_from"], [], True
            reports += [(report["seq"], base64.b64decode(report["payload"])) for report in page["reports"]]
            end = page["end"] if end is None else end
            if not page["reports"]:
                break
        return Read(began, time.monotonic(), session, self.host, first, limit, reports, end, expired)


class Reader(threading.Thread):
    """Queries one server for as long as the scenario lasts, whatever state it is in."""

    BETWEEN_QUERIES_S = 0.12
    RECENT_SHARE = 0.7

    def __init__(self, connection, drivers, record):
        super().__init__(daemon=True)
        self.connection, self._drivers, self._record = connection, drivers, record
        self.stopping = False

    def run(self):
        while not self.stopping:
            driver = random.choice(self._drivers)
            if random.random() < self.RECENT_SHARE:
                read = self.connection.read(driver.session, max(0, driver.acknowledged - 5))
            else:
                read = self.connection.read(driver.session, random.randint(0, driver.acknowledged), limit=50)
            if outcome := read or self.connection.refusal:
                self._record.add(outcome)
            time.sleep(self.BETWEEN_QUERIES_S)


class Flooder(Reader):
    """One of many that ask for old reports, and take no notice of being told to wait."""

    RECENT_SHARE = 0.1

"""A real Prometheus with the checkout's deploy/alerts.yml, scraping a Group every 2 s. `prometheus` must
be on the PATH."""

import atexit
import json
import subprocess as sp
import time
import urllib.parse
import urllib.request


class Watcher:
    def __init__(self, group, servers):
        self.web, root = f"{group.net}.250:29090", group.root
        group.must("credential", "issue", "scraper", "prometheus", "--out", f"{root}/scraper")
        open(f"{root}/alerts.yml", "w").write(open("deploy/alerts.yml").read())
        open(f"{root}/prometheus.yml", "w").write(
            open("deploy/prometheus.yml").read().replace(": 15s", ": 2s")
        )
        targets = [group.addresses(server)[2] for server in servers]
        open(f"{root}/targets.json", "w").write(json.dumps([{"targets": targets}]))
        flags = [
            f"--config.file={root}/prometheus.yml",
            f"--storage.tsdb.path={root}/tsdb",
            f"--web.listen-address={self.web}",
        ]
        process = sp.Popen(["prometheus", *flags], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        atexit.register(lambda: (process.kill(), process.wait()))
        for _ in range(120):
            try:
                if self.query("wrenfield_shards"):
                    return
            except OSError:
                pass
            time.sleep(0.5)
        raise SystemExit("set-up failed: Prometheus scrapes nothing")

    def query(self, text):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        answer = opener.open(f"http://{self.web}/api/v1/query?query={urllib.parse.quote(text)}", timeout=20)
        return json.load(answer)["data"]["result"]

    def alerts(self, severity="page"):
        """Each alert's name, and whether it is pending or firing."""
        return {
            it["metric"]["alertname"]: it["metric"]["alertstate"]
            for it in self.query(f'ALERTS{{severity="{severity}"}}')
        }

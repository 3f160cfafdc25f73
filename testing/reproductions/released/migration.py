"""An operator tries to roll a group of the release that the argument names, goes back, and then migrates it while a van
reports, one server is lost and another loses power. Nothing that was acknowledged may be lost, or answered short."""

import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from group import BINARY, verdict
from https import call
from previous_release import previous
from restore_rig import Fleet, wait_for

OLD = previous(release=sys.argv[1])


def install(binary, *servers):
    group.kill(*servers)
    group.installed.update(dict.fromkeys(servers, binary))
    group.start(*servers)
    group.await_answers(*servers)


def report(via, patience=60):
    """A line that is not acknowledged stays in the van's outbox, and goes before the next."""
    sent.append(f"report-{len(sent)}")
    return group.send("van", sent[-1:], via, patience=patience)


def is_refused(*args, why):
    done = group.run(*args)
    assert done.returncode == 1 and why in done.stderr and not done.stdout, done


group, sent = Fleet([1] * 5, binary=OLD).found(), []
group.enroll("van")
assert report(5)
group.installed, group.binary = dict.fromkeys(group.servers, OLD), BINARY
# As on machines of their own, the servers' folders are out of the operator's reach.
elsewhere = shutil.copytree(f"{group.dir}/servers", f"{group.root}/servers")
group.config = lambda server: f"{elsewhere}/{server}/server.toml"

install(BINARY, 1)
assert call(group, 1, "admin", "GET", "/v1/health")[1] == "not_finalised"
wait_for("server 1 to log why", lambda: "upgrade --finalise" in open(f"{group.root}/server1.log").read())
assert "not safe to stop" in group.run("safe-to", "stop", 2).stdout
assert report(5)
is_refused("upgrade", "--finalise", why="cannot be upgraded one server at a time")
is_refused("erase", "van", "--yes", why="stop every old server")
install(BINARY, 2, 3)
assert not report(1, patience=3) and not report(5, patience=3)

install(OLD, 1, 2, 3)
assert report(1)
group.binary = OLD
assert group.query("van") == (sent, 0)
group.binary = BINARY

with ThreadPoolExecutor() as pool:
    group.kill(5)
    install(BINARY, 1, 2, 3, 4)
    waiting = pool.submit(report, 2, patience=300)
    is_refused("query", "van", why="wrenfield upgrade --finalise")
    is_refused("revoke", "van", why="wrenfield upgrade --finalise")
    status = group.status()
    assert status["condition"] == "stalled" and "--finalise" in status["advice"][-1], status
    assert not any("recover" in it for it in status["advice"]), status
    is_refused("upgrade", "--finalise", why="which release runs on server 5")
    assert not waiting.done()

    finalising = pool.submit(group.run, "upgrade", "--finalise", "--without", 5, timeout=300)
    has_heard = lambda: call(group, 4, "admin", "GET", "/v1/health")[1] != "not_finalised"
    wait_for("the finalisation", has_heard)
    install(BINARY, 4)
    assert finalising.result().returncode == 0, finalising.result()
    assert waiting.result()

# Its disk has not heard of the migration, so nothing stops it from starting.
group.start(5)
group.await_answers(5)
assert not report(5, patience=3) and report(1)
install(BINARY, 5)
group.await_health()
assert "nothing is left to do" in group.must("upgrade", "--finalise")
assert report(5)
found = group.query("van")
verdict(found != (sent, 0), f"of {len(sent)} reports, the migrated group gives {found}")

"""Kills sinks, the broker and servers under load, and compares every record with what was saved.

Usage: exactly_once.py WRENFIELD, which can find wrenfield-kafka. It needs requirements.txt installed.
"""

import json
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

from rig import Broker, Group, wait_until

VEHICLES = 2000


def faults(topic, before, after):
    """A topic must have all that had been saved `before` the sinks stopped, and only what had `after`."""
    found = {"repeated": 0, "missing": 0, "out of order": 0, "wrong": 0}
    for session in topic.keys() | before.keys():
        records, saved = [json.loads(it) for it in topic.get(session, [])], after.get(session, [])
        numbers = [it["seq"] for it in records]
        distinct = list(dict.fromkeys(numbers))
        found["repeated"] += len(numbers) - len(distinct)
        found["missing"] += max(len(before.get(session, [])), max(numbers, default=-1) + 1) - len(distinct)
        found["out of order"] += distinct != sorted(distinct)
        found["wrong"] += sum([it] != saved[it["seq"] : it["seq"] + 1] for it in records)
    return {fault: count for fault, count in found.items() if count}


def wait_for(saved, broker, topic):
    def has_all():
        latest = {key: json.loads(values[-1])["seq"] for key, values in broker.read(topic).items()}
        return all(latest.get(session, -1) + 1 >= len(reports) for session, reports in saved.items())

    wait_until("the sinks to catch up", has_all)


def expect_to_stop(sink, *words):
    status = sink.wait(120)
    assert status == 1 and all(it in sink.said() for it in words), (status, sink.said())


def every_report_arrives_once_through_kills(group, broker):
    names, chance = [f"demo-{it + 1}" for it in range(VEHICLES)], random.Random(1)
    broker.create("reports")
    sinks = {share: group.sink(broker, "reports", share) for share in ("1/2", "2/2")}

    def catch_up():
        wait_for(group.saved(names[:50]), broker, "reports")
        assert all(it.poll() is None for it in sinks.values()), "a sink has stopped"

    def kill_sinks(times):
        for _ in range(times):
            time.sleep(chance.uniform(0.3, 2))
            share = chance.choice(list(sinks))
            assert sinks[share].end(SIGKILL) == -SIGKILL, sinks[share].said()
            sinks[share] = group.sink(broker, "reports", share)

    catch_up()
    print("killing sinks, and then their helpers alone")
    kill_sinks(8)
    catch_up()
    for sink in sinks.values():
        for helper in sink.children():
            os.kill(helper, SIGKILL)
    catch_up()

    for how in (SIGTERM, SIGKILL):
        print(f"ending the broker with {how.name}")
        broker.process.end(how)
        time.sleep(2)
        broker.start()
        catch_up()

    print("killing servers, splitting shards and adding a site, while sinks are killed")
    for server in (2, 5):
        group.kill_server(server)
        kill_sinks(2)
        group.start_server(server)
    split = group.start("split", "split", "0")
    kill_sinks(4)
    assert split.wait(120) == 0, split.said()
    group.run("split 1")
    for site, place in (("north", "2,1"), ("south", "-2,1")):
        # One site comes while the sinks run, and the other while they are down.
        if site == "south":
            catch_up()
            assert [it.end(SIGTERM) for it in sinks.values()] == [0, 0]
        group.run(f"add --site {site} --location={place}")
        group.run(f"enroll van-{site} --home {site}")
        group.run(f"send van-{site}", lines=300)
        names.insert(0, f"van-{site}")
    # Only a lane's first run may heed --since.
    sinks = {share: group.sink(broker, "reports", share, "--since", "0s") for share in sinks}
    catch_up()

    print("replacing two sinks with three, while one of the two is paused and the other runs")
    paused = [sinks["1/2"].pid, *sinks["1/2"].children()]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    old, sinks = sinks, {share: group.sink(broker, "reports", share) for share in ("1/3", "2/3", "3/3")}
    catch_up()
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    for sink in old.values():
        expect_to_stop(sink, "another sink has taken over")
    catch_up()

    before = group.saved(names)
    wait_for(before, broker, "reports")
    assert [it.end(SIGTERM) for it in sinks.values()] == [0, 0, 0]
    topic, after = broker.read("reports"), group.saved(names)
    assert not (found := faults(topic, before, after)), found
    assert {"van-north", "van-south"} <= {json.loads(it[0])["name"] for it in topic.values()}
    print(f"all {sum(map(len, topic.values()))} reports of {len(topic)} vehicles arrived once, and in order")

    # The kills did land inside transactions, and the comparison can fail.
    found = faults(broker.read("reports", "read_uncommitted"), before, after)
    assert "repeated" in found, found
    print(f"a consumer that also reads aborted transactions fails the check: {found}")
    broker.create("late")
    late = group.sink(broker, "late", "1/1", "--since", "5s")
    wait_for(group.saved(names[2:50]), broker, "late")
    assert late.end(SIGTERM) == 0
    found = faults(broker.read("late"), before, group.saved(names))
    assert list(found) == ["missing"], found
    print(f"so does a sink that began late: {found}")


def a_sink_stops_rather_than_skip_or_repeat(group, broker):
    expect_to_stop(group.sink(broker, "absent"), "there is no topic absent")
    expect_to_stop(group.sink(broker, "reports"), "another history", "--cursor-topic")

    broker.create("expiring")
    metrics = group.folder / "sink.prom"
    sink = group.sink(broker, "expiring", "1/1", "--metrics-file", metrics)
    group.run("enroll van")
    group.run("send van", lines=1)
    wait_for(group.saved(["van"]), broker, "expiring")
    sent_by = time.time()

    def lanes_past_it():
        lines = metrics.read_text().splitlines()
        return sum(float(it.split()[1]) > sent_by for it in lines if 'topic="expiring"' in it)

    wait_until("every lane to say that it has caught up", lambda: lanes_past_it() == 12)
    assert sink.end(SIGTERM) == 0
    group.run("send van", lines=1)
    group.run("compact")
    group.run("retain 1s --delete-older")
    wait_until("the reports to expire", lambda: not group.run("query van"))
    expect_to_stop(group.sink(broker, "expiring"), "expired unread", "--cursor-topic")
    print("a sink stops at another group's cursors, and at expired ones")


def main():
    with tempfile.TemporaryDirectory() as scratch:
        scratch = Path(scratch)
        broker = Broker(scratch)
        stories = [
            (every_report_arrives_once_through_kills, VEHICLES),
            (a_sink_stops_rather_than_skip_or_repeat, 0),
        ]
        for story, vehicles in stories:
            group = Group(sys.argv[1], scratch / f"group-of-{vehicles}", vehicles)
            try:
                story(group, broker)
            except BaseException:
                for log in sorted(scratch.glob("*.log")):
                    print(f"--- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
                raise
            finally:
                group.stop()
        broker.process.end(SIGKILL)


if __name__ == "__main__":
    main()

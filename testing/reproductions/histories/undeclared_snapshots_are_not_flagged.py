"""Every disk goes back to a snapshot, in a group with no archive, and nobody runs `restore`. Vehicles find that
acknowledged reports are gone. `send` blames the vehicle, and no query, list or status says that anything is missing."""

import json
import os
import re

import deltalake
import pyarrow.parquet

import https
from erasure_rig import until
from group import verdict
from restore_rig import Fleet


def expect(is_so, what):
    if not is_so:
        verdict(True, what)


def advice():
    group.await_health()
    return " ".join(it for it in group.status()["advice"] if "ALARM" in it)


def get(path, **headers):
    link = https.connect(group, 2, "reader", timeout=30)
    while True:
        link.request("GET", path, headers=headers)
        answer = link.getresponse()
        body = answer.read().decode()
        if answer.status != 503:
            return answer, body


def alarms_in_the_table():
    if group.run("table", group.lake, "--once").returncode:
        return None
    files = deltalake.DeltaTable(f"{group.lake}/group-{group.id}/gaps").file_uris()
    rows = [row for it in files for row in pyarrow.parquet.read_table(it.removeprefix("file://")).to_pylist()]
    return {"%016x" % it["first_session"] for it in rows if it["reason"] == "alarm"}


def flagged():
    """The vehicles that are flagged. Every way of reading must agree."""
    listed = {json.loads(it)["name"] for it in group.must("vehicles", "--flagged", "--json").splitlines()}
    rows = {it.split()[0]: it for it in group.must("vehicles").splitlines()}
    lines = map(json.loads, group.must("feed", "--skip-lost").splitlines())
    in_feed = {it["name"] for it in lines if it.get("perhaps_incomplete")}
    export = group.run("export", f"{group.root}/all.parquet", "--skip-lost")
    rows_exported = pyarrow.parquet.read_table(f"{group.root}/all.parquet").to_pylist()
    in_export = {it["name"] for it in rows_exported if it.get("perhaps_incomplete")}
    expect(("perhaps incomplete" in export.stderr) == bool(listed), f"`export` says: {export.stderr}")
    for name, session in sessions.items():
        path, query = f"/v1/sessions/{session}/reports", group.run("query", name)
        signs = [
            "perhaps incomplete" in query.stderr,
            "perhaps incomplete" in group.must("vehicle", name),
            "perhaps incomplete" in rows[name],
            name in in_feed,
            name in in_export,
            json.loads(get(path)[1]).get("perhaps_incomplete", False),
            "Wrenfield-Perhaps-Incomplete" in get(path, Accept="application/x-ndjson")[0].headers,
        ]
        expect(set(signs) == {name in listed}, f"the list has {listed}, and reads of {name} say {signs}")
        expect((query.returncode, query.stdout.split()) == (0, ["a1", "a4"]), f"{name} reads as {query}")
    return sorted(listed)


group = Fleet([1] * 5).found()
sessions = {name: group.enroll(name, home) for name, home in (("van", "s1"), ("cab", "s2"), ("idle", "s1"))}
assert all(group.report(name, ["a1"], patience=90) for name in sessions)
group.take_cold_copy(snapshot=True)
assert all(group.report(name, ["a2", "a3"], patience=90) for name in ("van", "cab"))
group.return_to_cold_copy()
group.await_health()

said = group.run("send", "van", "--to", group.addresses(1)[0], "--patience", 90, input="a4\n")
expect("The group has lost" in said.stderr and "revoke" not in said.stderr, f"`send` says: {said.stderr}")
expect("one vehicle may be faulty" in advice(), f"after one alarm, `status` says: {advice()}")
assert all(group.report(name, ["a4"], patience=90) for name in ("cab", "idle"))
expect(flagged() == ["cab", "van"], "the sessions that lost reports are not the ones that are flagged")
print(advice(), group.must("vehicle", "van"), sep="\n")
expect(re.search("2 vehicles.*restore --disk.*--revoked", advice()), "`status` advises no restore")
counts = re.findall(r"^wrenfield_shard_alarms_unexplained\{.* (\d+)$", get("/metrics")[1], re.M)
expect(sum(map(int, counts)) == 2, f"the metrics count {counts}")

group.with_archive()
until(lambda: alarms_in_the_table() == {sessions["van"], sessions["cab"]}, 90, "the table's alarms")

group.must_restore("--revoked", os.devnull)
expect("accounts for that" in advice(), f"after the restore, `status` says: {advice()}")
group.must("clear-alarm", "cab")
expect(flagged() == ["van"], "clearing one alarm did not leave just the other")
group.must("clear-alarm", "--all")
verdict(flagged() or advice(), "two sessions were flagged, until the advice had been followed")

"""The archive and the table."""

import glob
import os
import subprocess as sp
import time

from group import noise
from kit import WAIT_S, archived, eventually, files_with, save_a_needle, saved, says, with_a_van


def pieces(*folders):
    return [path for folder in folders for path in glob.glob(f"{folder}/**/0*.parquet", recursive=True)]


def pieces_stay_until_their_objects_have_been_read_back():
    """P127"""
    import s3

    group = with_a_van()
    s3.denies[0] = lambda method, key: method == "GET" and key.endswith(".parquet")
    group.must("archive", "set", s3.URL, "--after", "1s")
    objects = lambda: [key for key in list(s3.objects) if key.endswith(".parquet")]
    eventually("an upload", objects)
    time.sleep(15)
    assert pieces(f"{group.root}/data*") and len(saved(group)) == 20

    def garble(method, key):
        if method == "GET" and key.endswith(".parquet") and key in s3.objects:
            s3.objects[key] = s3.objects[key][:99] + b"garbled" + s3.objects[key][106:]

    s3.denies[0] = garble
    time.sleep(30)
    assert pieces(f"{group.root}/data*") and len(saved(group)) == 20
    s3.denies[0] = lambda method, key: False
    eventually("they go", lambda: not pieces(f"{group.root}/data*"))
    assert len(saved(group)) == 20


def each_server_uses_only_its_own_key_to_the_store_and_reads_it_again():
    """P136"""
    import s3

    group, used, answer = with_a_van(), set(), s3.S3.answer

    def give_keys(name, *servers):
        for server in servers:
            text = f"AWS_ACCESS_KEY_ID={name}{server}\nAWS_SECRET_ACCESS_KEY=hush-{name}{server}\n"
            open(f"{group.dir}/servers/{server}/archive.env", "w").write(text)

    def note_key(request):
        key = request.headers["Authorization"].split("Credential=")[1].split("/")[0]
        used.add(key)
        request.path = "/lake/refused" if key.startswith(ended) else request.path
        answer(request)

    s3.S3.do_GET = s3.S3.do_PUT = s3.S3.do_HEAD = s3.S3.do_DELETE = note_key
    s3.denies[0], ended = lambda method, key: key == "refused", "none"
    give_keys("old", 1, 2, 3, 4, 5)
    group.must("archive", "set", s3.URL, "--after", "1s")
    eventually("it is archived", lambda: says(group, "healthy") and len(s3.objects) > 5)
    assert used == {f"old{server}" for server in range(1, 6)}, used
    give_keys("new", 1, 2, 3, 4)
    ended = "old"
    done = group.run("archive", "set", s3.URL, "--after", "1s")
    assert done.returncode and "5" in done.stderr, done  # It is lent no other server's key.
    give_keys("new", 5)
    assert group.send("van", noise(5), via=1, patience=WAIT_S)
    eventually("it is archived", lambda: "new5" in used and says(group, "healthy"))
    assert len(saved(group)) == 25
    assert not files_with(b"hush-", f"{group.root}/data*", f"{group.root}/*.log")
    assert not any(b"hush-" in it for it in list(s3.objects.values()))


def a_hold_and_a_kept_version_outlast_expiry():
    """P133, P140, P141, P142
    It needs examples/table/requirements.txt."""
    import deltalake
    import polars

    group = with_a_van()
    lake = archived(group)
    (folder,) = glob.glob(f"{lake}/group-*")
    keep = lambda: group.run("table", lake, "--once").returncode == 0
    count = lambda version=None: polars.read_delta(folder, version=version).height
    eventually("the table has them", lambda: keep() and count() == 20)
    table = deltalake.DeltaTable(folder)
    version, objects = table.version(), [uri.removeprefix("file://") for uri in table.file_uris()]
    group.must("retain", "1s", "--yes")
    eventually("they expire", lambda: group.count_reports("van", via=1) == 0)
    time.sleep(20)
    assert all(map(os.path.exists, objects)) and count() == 20  # No keeper has run, so the hold has them.

    twins = [
        sp.Popen(
            group.command("table", lake, "--every", "1s", "--keep", "40s"),
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        for _ in range(2)
    ]
    try:
        eventually("the table drops them", lambda: count() == 0)
        time.sleep(25)
        assert count(version) == 20
        eventually("they are deleted", lambda: not any(map(os.path.exists, objects)))
    finally:
        for twin in twins:
            twin.kill()
    try:
        late = count(version)
    except Exception:  # A query that has outlasted its version may fail.
        late = None
    assert late in (None, 20)


def a_purge_begins_after_14_days_and_is_overdue_after_30():
    """P115"""
    group = with_a_van([1] * 5, shim=True)
    needle = save_a_needle(group)
    group.must("compact", timeout=600)
    disks = f"{group.root}/data*"

    def pass_days(days):
        """Time that nobody has kept is taken from the wall clocks."""
        group.power_off(*group.servers)
        group.dial("clock", days * 86400, 1, 2, 3, 4, 5)
        group.start(1, 2, 3, 4, 5)
        eventually("it answers", lambda: group.count_reports("van", via=1) is not None)

    group.must("erase", "van", "--yes")
    pass_days(13)
    eventually("status names it", lambda: says(group, "(van)", "The purge begins in"))
    assert files_with(needle, disks)
    pass_days(15)
    eventually("the bytes go", lambda: not files_with(needle, disks) and not says(group, "(van)"))

    needle = save_a_needle(group)
    group.must("compact", timeout=600)
    group.must("erase", "van", "--yes")
    group.kill(1, 2, 3, 4, 5)  # With no reboot, four can go on without the fifth.
    group.dial("clock", 46 * 86400, 1, 2, 3, 4, 5)
    group.start(1, 2, 3, 4)
    eventually("status says so", lambda: says(group, "OVERDUE", "(van)"))
    group.start(5)
    eventually("the bytes go", lambda: not files_with(needle, disks) and not says(group, "(van)"))

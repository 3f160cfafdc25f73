"""Bug 603. One disk of a 0.1.0 group is copied while it has a report that is not yet committed. That is then saved, and the
group is migrated, runs on and is lost. A restore from that disk and the store must write that report out, unless a chance
flush or blackout shows that it stood."""

import subprocess as sp

from erasure_rig import files_with, query, secrets, send, until
from group import need, verdict
from left_behind import rows_named_by
from previous_release import previous
from restore_rig import wait_for
from sources_rig import Group

group = Group([1] * 5, binary=previous()).found().with_archive(after="1day")
group.enroll("van")
command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 300)
group.commands.append(van := sp.Popen(command, stdin=sp.PIPE, bufsize=0))
sent, disk = [], f"{group.root}/copy"


def report():
    sent.extend(secrets(1))
    van.stdin.write(sent[-1] + b"\n")


def copy_an_uncommitted_report():
    """A leader that has noticed the pause takes no report, so this may need another try."""
    report()
    wait_for("a report to be saved", lambda: query(group, "van") == sent)
    with group.paused(3, 4, 5):
        report()
        if is_there := until(lambda: files_with(sent[-1:], group.data(1)), 3):
            group.copy_disk(1, disk)
    wait_for("the last report to be saved", lambda: query(group, "van") == sent)
    return is_there


wait_for("a copy", copy_an_uncommitted_report, 300)
van.stdin.close()
need(van.wait() == 0, "the acks")
# A new term and a checkpoint, so that the migration cannot record where the last one ended.
for server in range(1, 6):
    group.kill(server)
    group.start(server)
    group.await_answers(server)
    group.await_health()
send(group, "van", secrets(1))
group.must("compact")
group.migrate()
group.await_health()
group.must("revoke", "van")  # It waits for a backup.

written = [it["payload"] for it in rows_named_by(group.must_restore(disks=[disk]), group.dir)]
served = query(group, "van", "--skip-lost")
verdict(
    served + written != sent,
    f"of {len(sent)} reports, {len(served)} are served and {len(written)} are written out",
)

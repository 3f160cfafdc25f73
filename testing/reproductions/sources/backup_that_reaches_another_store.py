"""One backup is written to another store, and read back from there, between two looks at the real store's mark. It must
not count as stored, nor cost the shard its last backup.

Control: every request reaches the real store."""

from group import verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group
from stores_rig import Bucket

bucket, other, group = Bucket(), Bucket(), Group([1] * 5).found()
group.must("archive", "set", bucket.url, "--after", "1day")
group.enroll("first"), group.enroll("second")
group.must("revoke", "first")
serve, misrouted, count_after_deletion = bucket.serve, [], []


def misroute_one_backup(request, sent):
    if "/backups/0/" in request.path and request.command == "PUT" and not misrouted:
        misrouted.append(request.path)
    if request.path in misrouted and not CONTROL:
        return other.serve(request, sent)
    answer = serve(request, sent)
    if "/backups/0/" in request.path and request.command == "DELETE" and misrouted:
        count_after_deletion.append(len(bucket.names("/backups/0/")))
    return answer


bucket.serve = misroute_one_backup
wait_for("the revocation", lambda: group.run("revoke", "second").returncode == 0)
wait_for("an earlier backup to be deleted", lambda: count_after_deletion)
verdict(0 in count_after_deletion, f"after each deletion, the shard had {count_after_deletion} backups")

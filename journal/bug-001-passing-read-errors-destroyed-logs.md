# Bug 1: read errors that passed destroyed sound logs

Status: fixed. Found by the review of 7bb62ac.

Three disks returned `EIO` for 25 s and then worked. Each server had by then cut or set aside its log and its checkpoints, so every shard stopped for good.

Recovery took one `EIO`, `EBADMSG` or `EUCLEAN` for damage. The storms hid that, since they counted every disk whose reads failed as lost, and so never struck more than two.

A failed read now fails the start, and changes nothing. A start may give a file up only when starts have failed for 30 s, the disk gives back what is newly written to it,
and for each of the server's logs three other voters answer that they are not blank (`storage/src/disk/unreadable.rs`). Only a server in service answers, so of any number
that ask at once, three voters always remain. The `directory` file needs only any three intact peers (bugs 133 and 156). The scrubber replaces a bad checkpoint in one step.

| Option | Result |
|---|---|
| Retry each read a few times | Not built. No number of tries outlasts an outage of a storage network |
| Give a file up after a time, asking nobody | Not built. Errors that last longer still destroy three logs |
| Ask whether the log has a leader | Not built. After a blackout it can have none until the asker is back |
| **Ask whether three other voters are not blank** | Chosen |

**What it costs.** A bad sector in the log or a checkpoint keeps its server out for over 30 s, where it was 3. After a blackout, that server's shards wait as long.
With three such disks at once, an operator must move the files away, as the error says. The copy protocol has a new request.

The tests are `read_errors_that_pass_cost_nothing_on_three_servers_or_five_however_long_they_last` and `a_file_that_stays_unreadable_is_kept_for_as_long_as_its_logs_lack_three_other_voters`
in `simulation/tests/damage.rs`, and `saved/passing_read_errors_destroy_the_log.py`. Storms now fail reads on any number of servers, and a failed read no longer excuses what a start has lost.

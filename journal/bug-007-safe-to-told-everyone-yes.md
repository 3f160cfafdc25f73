# Bug 7: `safe-to` told five callers yes at once

Status: fixed. Found by the review of 7bb62ac.

Five machines each ran `safe-to wipe --wait` and then emptied their disks. All were told yes, and every report was lost.

The command only read the group's status.

A yes now reserves its servers in the directory, and every other caller counts them as gone. The caller judges for itself, and the control group records the reservation only if none has changed since
that caller looked. A reservation ends when its server has restarted (for a wipe, on an empty disk: bug 135), or after `--hold`, which is five minutes. Whenever the reservations change, a caller waits for evidence from after that,
since older evidence could still count on a disk that has just been emptied.

A yes now needs the control group to commit, and the credentials of an admin or of that server. `--dry-run` only asks. Callers who ask at once are answered a few seconds apart, even if
their servers share no shard. A yes that is not used holds others up until it runs out, or is given up with `--cancel`. The directory's format is 20.

`of_five_machines_that_ask_at_once_one_is_told_yes_and_the_rest_in_turn` in `tests/processes/health.rs` and `testing/reproductions/saved/safe_to_tells_everyone_yes.py` show it.

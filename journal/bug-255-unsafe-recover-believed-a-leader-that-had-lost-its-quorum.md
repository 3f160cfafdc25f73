# Bug 255: `unsafe-recover` believed a leader that had just lost its quorum

Status: fixed. Found by a tester of the fix of [bug 215](bug-215-unsafe-recover-waits-for-a-shard-that-it-left-out.md).

Run within about 5 s of the loss, the command still abandoned three servers and then waited for ever for a shard that also had a voter on a copied disk.

It left out of its check any log whose leader claimed to lead, and a leader goes on claiming that for some seconds.

Where the lost and empty voters are three and yet a leader is claimed, it now looks again for up to 15 s. It also repeats the check after its question.

`commands/unsafe_recovery_just_after_the_loss.py` shows it. On a slow machine the leader may have stepped down first, and it then holds with or without the fix.
So `commands/unsafe_recovery_beside_a_fading_leader.py` has a proxy claim a leader in the first answer of `status`. It failed with the 15 s taken out. No test shows the check after the question.

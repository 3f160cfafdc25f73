# Bug 1421: a follower that went on running skipped reports that expired while it waited

Status: fixed. Found by a tester of bug 1114's fix.

That fix saved where history started, but the reader itself still asked for "the oldest kept". If history starts elsewhere by the time that its first page comes, it now asks from the saved place, and so is refused.
The test is `running_follower_overwrites_its_pin.py`.

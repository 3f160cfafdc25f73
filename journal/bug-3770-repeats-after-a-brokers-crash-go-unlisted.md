# Bug 3770: repeats after a broker's crash may go unlisted

Status: open. Found by [a second look at the bridge's backlogs](bug-3662-a-long-backlog-stopped-the-bridge.md#a-second-look). Commit 244e1462 has it too. Nothing is lost.

The guide said that what a crashed broker delivers again is listed as doubtful. The journal knows such a message by its packet id and its hash, but remembers only the last 32,768.
A message that was still queued at the broker's last save is not marked DUP either. So if the broker goes back further than that, each repeat looks just like a new message.
In `gateways/broker_goes_far_back.py`, 40,000 messages are saved twice, and none is listed.

The bridge could see that the broker has gone back, since its ids jump. It cannot see where the repeats end.

| Option | Why not |
|---|---|
| List as many messages as the ids went back | Ids go round every 65,535 messages, and 70,000 would look like 4,465 |
| List all until the last message that was saved comes again | It never does if it was published after the broker's save |
| List all until the broker has nothing more to send | A busy broker may always have more, so the list might never end |
| Remember the hashes of as many messages as pass between two saves | This could work. It needs a bound that depends on the broker's settings, and a larger journal. It was not built |

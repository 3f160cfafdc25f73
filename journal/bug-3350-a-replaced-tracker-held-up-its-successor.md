# Bug 3350: a replaced tracker held up its successor

Fixed. `receiver::tests` has packets under an ended ticket, and under an ended epoch.

The fix of [bug 3023](bug-3023-one-vehicle-filled-a-link.md) gives a session a second allowance, for packets that have the report which it needs next. Any packet that a receiver could open could use it, and a receiver opens those of a ticket or an epoch that has ended.
So a stolen tracker could go on after `enroll --replace`, number its packets as its successor did, and take that place each time. So could anyone who had captured a packet that was refused as stale.

With five real servers, the new tracker had 1,000 reports that pack well. Alone it saved them in 0.4 s. Beside 150 packets a second from the old one it saved 97 in 20 s, and the rest as soon as those stopped. Packets under a dead epoch did the same. Nothing was lost.

| Option | Verdict |
|---|---|
| An account for each ticket | A vehicle may have 1,000 tickets at once, and so would have 1,000 allowances |
| Clear the account at a new ticket | Likewise |
| Remember the ticket and epoch of the packet that was told which report is next, and await only those | Chosen. A leader tells that only under a key which it takes. It costs 16 bytes an account, and a vehicle that is in debt one more round trip at each new key |

# Bug 4023: a late copy of a batch had a lone gateway save a report twice

Status: fixed. A tester of the core found it, by pausing a server that had a batch in its socket, and later killing the leader.

It had two causes. The late batch was answered `passed`, and the leader noted that position as given out twice. Then a server repeated the van's next part after the failover, and the part met its own report there.
So the gateway's first try was `doubtful`, for which the guide says to send the report again and record nothing.

A server that has needed a second permit for a call now [says `try_again`](a-call-has-one-answer.md) in place of any refusal, so the gateway knows that it has had two tries.

And a part that may be such a late copy is first told `try_again`, which gives no position and so needs no note. Whoever awaits it sends it again, and is then told `passed`.
To leave the position out of `passed` would have been simpler, but gateways are told to compare its hash. To give it with no note [lost a report](bug-4260-passed-gave-a-position-with-no-note.md).

A second late copy for one vehicle, under one leader, still leaves a note. That can cost a needless `doubtful`, at a second try, which the gateway records.

The tests are the simulation's `gateways::a_first_try_is_never_doubted_for_its_servers_own_repeat` and `a_late_copy_of_a_lone_processs_part_makes_no_later_repeat_doubtful`.

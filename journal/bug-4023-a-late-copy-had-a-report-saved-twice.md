# Bug 4023: a late copy of a batch had a lone gateway save a report twice

Status: fixed. A tester of the core found it, by pausing a server that had a batch in its socket, and later killing the leader.

It had two causes. The late batch was answered `passed`, and the leader noted that position as given out twice. Then a server repeated the van's next part after the failover, and the part met its own report there.
So the gateway's first try was `doubtful`, for which the guide says to send the report again and record nothing.

A server that has needed a second permit for a call now [says `try_again`](a-call-has-one-answer.md) in place of any refusal, so the gateway knows that it has had two tries.

And `passed` notes nothing if the part began after its writer's first position, and after every position that was given out twice. Only one process was given that place, and it has gone on since.
To leave the position out of the answer would have been simpler, but gateways are told to compare its hash.

A late copy of a run's very first part still leaves a note, since a second process could have stored that position. That can cost a needless `doubtful`, at a second try, which the gateway records.

The tests are the simulation's `gateways::a_first_try_is_never_doubted_for_its_servers_own_repeat` and `a_late_copy_of_a_lone_processs_part_makes_no_later_repeat_doubtful`.

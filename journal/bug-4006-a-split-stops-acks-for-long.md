# Bug 4006: a split stops acks for far longer than two seconds

Status: open. It costs only time. A tester of the system's limits found it, and no fix has been tried.

| Sessions | Conditions | The longest wait |
|---|---|---|
| 60,000 | Syncs of 20, 60 and 200 ms | 1.6, 3.7 and 17 s |
| 1,450,000 | Disks in memory, a core for each server, at 10,000 and 36,000 reports a second | 6.6 and 18 s |

Reports wait while the children import their sessions. By reading, `Window::sessions` begins at 32, and grows in each round trip only by the ratio of the quickest trip plus 30 to 50 ms to the actual one. That is a tenth if a trip takes half a second.
The waiting vehicles' retries then lengthen the trips.

The cure is to copy the sessions before `Close`, and only the changes after it. Short of that, the window could double until a queue shows, but `a_split_over_narrow_links_sends_its_sessions_once` must still hold.

The expected failure is `known_issue_4006_a_split_on_slow_disks_stops_acks_for_3_s_at_most`, in which the pause is 23.5 s.

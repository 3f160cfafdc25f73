# Seeing the fleet

## The problem

A trial stopped 105 of 805 vans. `status` stayed healthy and no alert fired, since `WrenfieldAcksFallen` waits for a fall of 95%. The user filtered the whole list by hand.
There was no dashboard, and outside `up` the status page had no waits and no history.

## Counting the silent

Each session already has the second of its last report, in replicated state. So the question was only who adds them up, and when.

| Option | Why it lost or won |
|---|---|
| Scan a shard at each scrape | One turn would take the whole pass: 119 to 146 ms for two million sessions |
| Keep a count for each minute, and move a session at each report | It adds work to every report, and a new leader must scan anyway. Not built |
| An exporter that reads the list | Another process, with a reader's credentials, which fetches the fleet each time. Not built |
| **The leader passes over its sessions, a few at each tick** | Nothing is stored or sent, and a report costs no more |

A pass goes in order of id, so it meets each session once however the table changes. It is spread over 10 s, so that a server which has just taken over many shards has no long turn.

We timed three passes over one index of 2,000,000 sessions, all in its snapshot, in a development build on a machine whose load was over 100.
They took 119, 135 and 146 ms in all, in 1,954 steps of 1,024 sessions. The median step took 54 to 59 µs, and the longest 1.2 to 3.2 ms. Once every 10 s, that is about 1.4% of one core for the whole group.
Sessions that are in the table of recent changes were not timed, and nor was a running group of that size.

`vehicles --silent` filters the list in the command line, as `--flagged` does, so it works with any release's servers and fails as the list does when a shard does not answer.
It reads what the list does, which took [1.0 s for two million](latest-reports.md). We did not time it again.

## Once each, and never zero for unseen

A leader gives a count only after a whole pass, while its shard is open and it may answer readers. One that is cut off would find everybody silent, so it gives none.
The rules take the greatest of a shard's counts, drop any shard that has a counted descendant, and give a total only if as many shards remain as are open.

Our first design labelled each count with its shard's parent. That fails after two quick splits: a grandparent's last count and two grandchildren's make three, just as the three open shards do.
So a leader names all its ancestors, in `wrenfield_shard_superseded`. `alerts.test.yml` has that case.

## The alert

A threshold on the number of silent vehicles would count every van that has been sold. So the alert takes those heard in the last hour, of which the trial's share would be 13%.
Vans also park, so it compares with the same time yesterday and a week ago. The margin of 10 points is a guess, as we have no real fleet's days.
It goes by whichever shards are counted, so that one unseen shard does not hide the others' silence. `WrenfieldVehiclesUncounted` covers that shard.

## Why one is silent

`vehicle` had the last welcome and refusal. Two cases left no trace: a van that repeats itself because its acks are dropped, and one that is in touch with nothing to report.
The leader now notes the last of either, as it does welcomes, and only for packets that save nothing. We did not time that. `vehicle` explains the latest sign that came 5 s or more after the last report.

We first had an empty packet mean "nothing to report". A real `send` showed that one also follows a handshake, so the words now allow for a link that drops larger packets.

## The page and the dashboard

The page already fetched each server's counters every second, so those now include the histograms, and the page's process keeps five minutes of differences. It makes no more calls, at any size of fleet.
A sampler that ran with no browser open would add a line to every server's audit log each second, and Prometheus keeps longer history already.
With 100 demo vehicles, the page's bounds of 100 and 150 ms agreed with the 50 and 142 ms that the vehicles measured.

`deploy/check` asks a real Prometheus each of the dashboard's queries, on a group that has split and has one silent van. The dashboard has not been opened in Grafana.
Its series grow with servers and shards, and not with vehicles. We did not time its queries on a large group.

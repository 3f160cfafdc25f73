# A van's life after enrolment

## The problem

A review from a fleet's side found that a spreadsheet with three new rows enrolled nobody, that `revoke` and `erase` took one van at a time, and that an export was 133 MB where zstd made it 18.
One driver's reports could not be erased without the next one's, and a van's buyer read its seller's history.

The reproductions have the numbers 3500 for the spreadsheet, 3501 for lists, and 3502 for dates.

## New rows

`--skip-existing` is a flag. As the default, it would leave a new van that was given an old one's name without credentials, and exit 0. The refusal of a repeated name points to it.

A row is passed over only on sight of its name, in the folder's ledger or registered in the group. Any other goes through every check as before.

| How to ask the group | Outcome |
|---|---|
| List the fleet | An enroller may not |
| Repeat the dry run, less the name that it refused | One call of 1,024 names for each old row |
| Look up every row | A first enrolment would cost two million calls, each to every root |
| A dry run for each 1,024 rows, and look-ups only where that is refused | Built |

## Lists

The command line makes the calls that it made for one van, 32 at a time. A bulk call would be quicker, but would need its own audit line, its own entries in the list of endings, and its own rule for repeats.
Every row is looked up before the one question, so a misspelt name changes nothing.

Of 67 ways to save or type a small spreadsheet, 47 gave the same result as a clean one. The rest were refused with the cause, such as a total's row or a character that no name may have, but for a header with no rows, which enrols nobody.

`export --vehicles` queries each van. To filter the feed was less code, but would read whole shards for one van's claim.

A first draft cut a long list of names to ten, and then passed it to a function that cuts lists itself. Its question about 5,000 vans ended with "and 4 more". Only a run with a long list showed that.

## Dates become numbers

| A limit by | Outcome |
|---|---|
| The date of making | It is the vehicle's own word, and an urgent report overtakes older ones. A query would have gaps |
| The date of receipt, checked at each read | It needs no list of vehicles. But dates step back, so a query could have gaps, and an erasure would need a new format |
| A sequence number, found once by receipt | Built. An erasure was already "below N", and to a reader it is like an expiry |

The cost is that a backlog which comes after the time belongs to the next driver, and both commands say so. If the clocks stepped back across the time, no number is right, and they refuse.
The first version asked for all dates before the time, and all after it. A group that had ever been restored refused one of the two, since it took in the lost span. It now asks round each loss.

A reader's numbers are a third URI in its certificate, which halves its list to 2,500 vans, in 73 kB of PEM. Release 0.3.0 refuses both that URI and the date among the limits, and its servers were seen to hang up.
The record of such a reader is left out of the directory that 0.3.0's clients are given, since they could not read it.

Trimming pages on their way out was not enough for queries. A page of 4,096 earlier reports would come out empty, which means "the end". So the query's start is moved instead.
An urgent report has a lower number than the backlog that it overtook, so `newest` is withheld by its own number, and not the latest's.

## What it costs

Five servers ran on a shared machine with a load near 60, in the development build. So the command's CPU time means more than its wait, and each is one run.

| Command | CPU | Wait |
|---|---|---|
| `enroll` of 2,000,000 rows, offline | 58 s | 63 s |
| The same and 10,000 more, with `--skip-existing`, offline | 15 s, in 655 MB | 27 s |
| 5,000 old rows that only the group knows | 1.7 s | 5.5 s |
| `revoke` of 5,000 | 7.1 s | 21 s |
| `erase` of 5,000 | 8.9 s | 21 s |
| `export` of a list of 5,000, with 100,000 reports | 4.8 s | 14 s |
| `credential issue --since`, for 2,500 | 2.6 s | 30 s |

No group of two million vehicles was run until [later](a-newcomer-and-a-vans-life.md). There, each look-up of a name asks every root, which a column `session` avoids. At the rate above, two million old rows that only the group knows would take over half an hour.

| An export of 100,000 reports of made-up JSON | Size | CPU |
|---|---|---|
| `--uncompressed`, as before | 7.80 MB | 0.21 s |
| zstd, level 1 | 1.24 MB | 0.29 s |

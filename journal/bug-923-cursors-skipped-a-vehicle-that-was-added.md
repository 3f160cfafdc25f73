# Bug 923: a limited reader's cursors skipped a vehicle that it was given later

Status: fixed. Found by a tester.

A limited reader's cursor passes over other vehicles' reports. Once its credential had one of those vehicles, the feed went on with exit 0, and never gave that one's earlier reports.
`feed` and the sink now save their vehicles beside their cursors, and stop if there is a new one under a prefix that they have read. `--skip-earlier` goes on.
A digest would be shorter than the list, which takes 17 bytes a vehicle at each save, but it would also stop a reader that had only lost a vehicle. Regions need nothing, since a cursor outside the reader's regions never moves.
Earlier releases cannot read the cursors that such a reader saves. The test is `widened_readers_cursors_skip_reports.py`.

## In the API

A program that called the API itself was not told. Servers see only the list in the present certificate, so the cursor has to say which list moved it.

| The cursor carries | Outcome |
|---|---|
| The list | 53 kB is too long for a URL |
| A Bloom filter of it | A new vehicle would pass for an old one now and then, in silence |
| A number from the certificate, which rises when the list grows | The issuer must know the old list to get it right, and the directory does not have that. It would also pass another reader's cursor |
| A digest of it | It refuses a reader that has only lost a vehicle |
| **A digest, while the certificate names the earlier lists that have all its vehicles** | Chosen. An issuer that lacks the old certificate costs one needless refusal, and never a report |

The earlier lists are DNS names in the certificate, since 0.3.0 refuses a URI that it does not know and passes over a name. The refusal has the cursor to go on from, so no option can be left on by mistake.
`feed` and the sink keep their own check, which is exact and works before the upgrade is finalised.

A cursor names its list from the first page after `upgrade --finalise`. An earlier one cannot be told from that of a reader which had no list, so the changelog says to wait for that page before widening a list.

The tests are `widened_reader_of_the_api_skips_reports.py` and `a_scope_is_within_only_the_earlier_lists_that_have_all_its_vehicles`.

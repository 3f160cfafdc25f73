# Bug 790: a page that went in parts lost its newer fields

Status: fixed. Found by a simulated test of times of making, once [new flows began with 4 kB of credit](bug-590-fresh-reports-wait-in-some-floods.md) and so split its pages. Release 0.1.0 did not have it.

A page that is longer than its flow's credit is encoded once, and sent in parts. That used the encoder of stored state, which picks the earliest group version with room for the value.
A field that is a *hint* never asks for room, so the page was encoded as version 1, without its hints.

So a large answer from another server could be wrong, with no error. Queries lacked `made_ms`, lists of vehicles lacked their newest reports, and **the feed lacked `perhaps_incomplete`**. Nothing stored was harmed.

A page is now encoded in its group's version, as a frame is. `a_page_that_goes_in_parts_keeps_its_times` fails without that.

The storms missed it because they check a report's bytes and date, but not its age. The other tests of those fields had small pages.

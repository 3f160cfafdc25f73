# Bug 297: a peer's false piece was believed, or crashed its reader

Status: fixed. Found by fuzzing the copy protocol, and by reading its users.

Checksums find damage, but a peer that lies can give true ones for bytes of its own.

| The lie | What it did | Now | The test |
|---|---|---|---|
| It describes the part that was marked durable, and gives another | The other was opened, for a query or as a compaction's input | The part's own header must have the manifest's fingerprint | `a_peers_part_is_read_only_if_it_is_the_one_that_was_marked_durable` |
| A page that makes no sense | The Parquet library panicked, which ends a server | The page counts as damaged. Its header is not asked what kind it is | `no_false_page_crashes_its_reader` |
| A header of an unknown format | The copy was kept, so each later try resumed it, and asked nobody for other bytes | The copy is deleted | `a_copy_that_claims_an_unknown_format_is_not_resumed` |
| A lost part that is said to have bytes | A repair read past the end of the empty file that stands for it, and panicked | That file is passed over | `a_lost_part_that_is_said_to_have_bytes_is_unavailable` |

Each test fails without its fix. The last was seed 77 of `no_message_of_the_copy_protocol_crashes_a_server`. No format changes. A piece that really is of a later format is now copied again at each try.

The fingerprint is XXH3, which is not proof against forgery, and nothing but the parts vouches for parity. So a liar can still spoil a copy that is made from it.

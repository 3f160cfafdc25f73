# Bug 3262: a full urgent outbox of four sectors stops if a sector dies

Status: open. It loses and repeats nothing, and each ack gives `WRENFIELD_FLASH_FAILED`.

It is [bug 3154](bug-3154-a-full-outbox-with-no-spare-stops.md) in the other outbox. Each urgent report takes several checkpoints, and four sectors with one dead have room for only three more.
A report that is saved then cannot be noted as saved, and no other may follow it. A sector that is added at the end takes the checkpoints.

| Option | Why not yet |
|---|---|
| Keep the notes in RAM, as an ordinary outbox keeps its position | After a boot the ordinary outbox would agree with the group, and urgent reports would be repeated with no sign |
| Let four sectors hold only one of reports | That ends it, but halves the room for alarms. One that came at the sector's end would be refused while any other waited, which is far likelier than this |

`known_issue_3262_so_does_one_of_four` is expected to fail.

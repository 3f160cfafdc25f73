# Bug 4301: a leaked ack key forges a late reply about a command

Status: open. It is what [bug 3300](bug-3300-a-late-ack-chose-the-position.md) left, and a review of the known bugs gave it back.

A reply that comes over 10 s late is believed once a welcome shows that its epoch is still current. So someone on the path who has that packet's ack key can say that a result is saved, until the next rekey or until the inbox has sent six more packets. The vehicle then drops the result. A rekey does end the key at once.

A late ack is compared with the welcome's position, but a welcome says nothing of the mailbox. No fix has been tried. Two could work:

| Option | Cost |
|---|---|
| Believe only two late replies that agree, since a key serves one packet | A slow link sends each request twice |
| Put a digest of the mailbox in the welcome | A change of the wire |

`known_issue_4301_a_leaked_ack_key_forges_no_reply_after_ten_seconds` is expected to fail.

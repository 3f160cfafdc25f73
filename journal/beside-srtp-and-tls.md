# The shared context, beside SRTP and TLS resumption

These are the two designs that [the protocol](../docs/protocol.md) was drawn from, point by point.

| | SRTP context (RFC 3711) | TLS session ticket (RFC 5077, 8446) | Here |
|---|---|---|---|
| Found by | SSRC, destination address and port: a lookup | The ticket, once a connection | The ticket, on every packet |
| Keys | Derived from a master key that each receiver was sent for that session | A secret sealed inside the ticket; each resumption derives new keys | Derived from the group key, the ticket and the epoch |
| A cold server | Cannot decrypt until it has the key and the rollover counter | Resumes with a handshake, then owns the connection | Decrypts at once |
| Counters on the wire | 16 bits; the receiver keeps the rest | None; both ends count | 16 bits; decrypting needs no more, and the shard keeps the rest |
| Nonces with many senders | Each must have its own SSRC, or keystream repeats | One sender a key | Each process has its own range |
| Replay | A window at each receiver, so each of them accepts a copy | Early data can be replayed, short of single-use tickets or a shared record | At most once in the whole group |
| Rekey | Session keys are derived afresh at a set rate; the MKI names the master key | Ticket keys rotate as the operator arranges | Both: keys are derived each period, and the ticket key rotates hourly |
| Bytes | 22 a packet, or 28 with GCM | 22 a record, and a ticket of over 100 a resumption | 38 a packet |
| A stolen server | Exposes the sessions whose keys it has | Exposes what its ticket keys sealed, unless resumption adds a key exchange | Exposes every session, 28 hours back and on until a fresh rekey |

From SRTP comes what a context is (keys, an index and replay state), the lesson that only the keys can be copied freely, and short-lived keys from a master key.
From TLS tickets comes letting the client carry the state.

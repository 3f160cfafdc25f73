# Bug 3021: wrong clocks shut servers out of the store

Status: fixed. Found from outside, with a bucket that keeps S3's rule on dates.

S3 and MinIO refuse a request that was signed over 15 minutes from their own time. After a blackout a shard reads the store before it acknowledges, so with every clock 20 minutes slow nothing was acknowledged. The error blamed the credentials.

**Fix.** If a refusal's `Date` is over a minute from the request's, the client keeps the difference, signs that request again, and sends it once more. Later requests are dated with the difference, until another refusal changes it.
A refused request had no effect, so this is safe for the writes that are never repeated. Right clocks take none of this code but the comparison.

| Option | Outcome |
|---|---|
| Acknowledge without the store | That check is what notices disks that have gone back |
| Sign by group time | After a blackout it comes from the same clocks. Nor do the command line and the table's keeper have it |
| Go by `RequestTimeTooSkewed` in the body | The answer to a HEAD has none |
| Give `object_store` the date | Its signer's date is private, in 0.14.3 |
| Sign with `aws-sigv4` | Tried. It added 13 crates, with a second implementation of HMAC, to the servers |
| Sign again ourselves, over the headers that the library chose (chosen) | 45 lines. A test holds them to the library's own signatures |

**Costs and limits.** Whoever can forge the store's answers can get a request signed for a later date, and send it then. That takes a plain `http` endpoint, or the store itself.
A clock that is outside the validity of the store's certificate still fails in TLS, and the library renews a role's keys by the machine's clock. It has not run against a real S3.

**On a real MinIO,** with versioning and the guide's policy, servers ran 25 minutes slow, three days fast, and each with a clock of its own. The command line ran two hours fast.
`archive set`, uploads, one of them in four parts, queries and `erase --now` all worked, and no version kept an erased report.

The difference dates nothing but signatures, so a store that tells a false time hurries no expiry. A sweep does compare objects' dates with the machine's clock, and a skew of over 15 minutes no longer stops it.
That can shorten the hour for which it keeps overtaken uploads and unmatched receipts and vouchers, as it always could in a shared folder. We read that from the code, and did not run it.

A tester also read that a large skew might expire a lost history's undated pieces early. That was so. They are no indexes, but parts with no reports, which [a cold copy may list](bug-191-a-purge-deleted-what-a-later-cold-copy-listed.md).
Such a part went by the store's date for it, and the rest of its segment by the dates of their reports. So with servers three days fast it went three days before them.
0.3.0 has the same comparison, but a bucket then refused any skew of over 15 minutes, so this fix widened it. An empty part now also waits for the other parts of its segment, whatever the store's date.
`a_store_whose_clock_is_behind_does_not_hurry_a_lost_historys_empty_part` covers that.

**Tests.** `archive/wrong_clock_shuts_out_the_store.py`, and those in `archive/src/store/clock.rs`.

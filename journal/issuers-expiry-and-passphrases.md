# Issuers, expiry and passphrases

## The problem

A new user's security review failed on three points: only readers and workshops could expire, every credential needed the offline root key, and that key was a plain file.

## Expiry

Release 0.3.0 already checks the expiry of any certificate that has one, whatever its role, so only the command had to change. Two roles were not so simple.

- **Senders.** Vehicles are shown the root's record of a sender, and refuse one with a limit. Recording the expiry, as for other roles, would have had every vehicle reject that sender's commands. So it is in the certificate alone.
- **Provisioners.** TLS checks every date in a chain, so a provisioner's servers would be cut off when it expired. An expiry that only our command heeded would not bind a thief. We refuse the flag, and say why.

## Issuers

| Option | Why not, or why |
|---|---|
| Servers issue credentials through the API | A stolen server could then make admins that outlast it |
| Bearer tokens beside mutual TLS | A second way in, for every client and every server |
| A record of each credential in the directory | It could be revoked by itself, but every sign-on would change what all servers and backups hold |
| **An intermediate certificate, with its limits inside** | Clients need no change, and the issuer needs no network |

Release 0.3.0 passes over an intermediate whose role it does not know, and believes the leaf. A thief with an unconstrained issuer could so be any admin there. We gate issuers on group version 4, but do not rest on that: X.509 name constraints hold an issuer to `NAME.issued.wrenfield`, where 0.3.0 can read no name.

TLS does not say which path it verified, and a caller may send any certificates. A thief could add a false issuer of the same name, with wider limits, beside the true one. So a chain must have exactly one certificate with the subject that signed the leaf.

Three other places had assumed that only the root makes callers:

- Shares of connections were by key, so an issuer could have made any number. They are now by issuer and role.
- A line in the list of endings had one certificate, so a restore would not have believed an issued admin's erasure. It now has the issuer's too.
- 0.3.0's consumers cannot parse a directory that names an issuer, so they are given it without those records. We first took them to name no version, and the run with that release's real program showed that they name version 3.

## Passphrases

We use PBKDF2 and AES-GCM from `aws-lc-rs`. Argon2 would slow a GPU more, but brings a second cryptographic library. An external signer would need a new root format, since the key for vehicles is derived from the X.509 key's bytes.

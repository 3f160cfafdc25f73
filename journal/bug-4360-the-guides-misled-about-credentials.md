# Bug 4360: the guides and commands misled about credentials in seven places

Status: fixed. Found by a tester of the operator's tools.

| What misled | Now |
|---|---|
| Renewing the only admin after its expiry failed, since the command published the new record with the old key | It publishes with the new one |
| `init --update` could not ask the group once `operator` was revoked, or the first machines were gone | It takes `--api` and `--credentials` |
| `status` blamed a firewall where a server's fast clock refused its certificate | It names the clock |
| `credential list` showed a retired root's credentials as `valid` | They are `retired` |
| The guide and `root roll` said that all the old root's certificates work until `retire` | They say that enrollers and workshops do not |
| The steps that `root roll` prints left out senders, gateways and issuers | They are listed |
| The threat model said to roll "twice at once" | It says that the second roll needs the first one's `retire` |

`access/only_admin_renews_itself_too_late.py` shows the first two.

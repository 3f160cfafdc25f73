# Following the manual

A review of 0.3.0 found guides that were too compressed to read, and a README of which over half was known issues. So the guides were read again, and those below were followed
with a release build of `244e1462`, on loopback addresses in a network namespace. Each was followed once, and none under load.

| Guide | What was run | What a reader would get wrong |
|---|---|---|
| README | `up`, and its commands | Nothing |
| Anycast | `init`, and `testing/anycast/check`, which follows the rest with BIRD | We first started all six servers on one machine. Five exited, since a server on anycast listens on every address, and the guide did not say so |
| Further addresses | Behind `wrenfield router`: `addresses`, `save`, `probe`, `init --update` and `publish` | Three commands lacked `--dir`. `publish` asks before it drops an address, and the router needs a restart |
| Zones, history | Each setting of `placement` and `redundancy`, and `compact` | Nothing, but several sentences had to be read twice |
| Upgrading | From the real 0.3.0, one server at a time and with one taken back. From the real 0.2.0, with all stopped | `server --check` needs `--config`. After finalising, every old command fails in the folder that was finalised from, and not only `status` and `vehicle` |
| The drill | `smoke.toml` | `--previous` does not compare two releases: it starts the servers on one, and upgrades them |
| The archive | MinIO with versioning, and a key with the guide's rights | Nothing |
| Emergencies | A stolen server, and an unsafe recovery of three servers of six | `unsafe-recover` does not return until there are five servers, but adding them was the next step |
| Disaster recovery | A restore from the store alone, and `inspect --left-behind` | `inspect` exits 1 when it finds reports. The new folder has no vehicles' credentials, so `send NAME` needs the old one |

Reading found one statement that was no longer true. The limits said that commands need a round trip of under 10 s, which [bug 847](bug-847-a-slow-radio-was-never-acknowledged.md) had mended.
Eleven expected failures had no row among the known issues, so `.ci/known-issues` now compares the two.

Not followed: AF_XDP, load balancers, moving to another store, `recover`, and a restore from disks or into regions.

## Groups in `--help`

Clap gives a command only one list of subcommands.

| Option | Outcome |
|---|---|
| Write the list by hand in `after_help` | Each name and summary would stand twice |
| A table of headings and names | Each name would stand twice |
| Use `display_order` as a group's number | It needs an attribute on each of 51 variants, with a meaning that clap does not give it |
| **One flattened enum for each group, which clap renders by itself** | Chosen. A command that is in no group does not exist, and a test fails if a group is not listed |

Every run now renders the lists, even one that prints no help. That took about 1 ms of CPU in a development build.

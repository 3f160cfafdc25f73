# A stranger restores a group

## The problem

[The guide](../docs/disaster-recovery.md) had been cut from 4,440 words to 1,105. [An earlier check](the-check-of-restores-from-disks.md#following-the-guide) had followed a longer version, but no newcomer had tried this one. It is read in a disaster, often by someone who has never made a restore.

## The trial

A model that had seen none of the code or the journal followed it. It had the README, that guide, `archive.md`, `erasure.md` and `--help`, and a release build of `b14fd206`.
The group had five servers in three sites on loopback, and a folder for its store. No person has made the trial, and it used no S3, systemd or second machine.

Four vehicles sent 200 reports each, which were archived. One was then erased, and another sent 50 more, which stayed on the disks. After the rehearsal a third was revoked, and every server was killed.
After each real restore, every vehicle's reports were compared byte for byte with those that it had sent.

| Restore | Result |
|---|---|
| A rehearsal from the archive, beside the running group | It counted the 800 archived reports, hid the erased ones, and took a new vehicle's. Only counts and last reports were compared |
| A real one, while the group ran | It was refused, and named the servers |
| From the archive alone | All 600 reports that were archived and not erased came back. The query that needed the lost 50 was refused, and their vehicle raised an alarm. The revoked vehicle was refused, and the others went on with their old credentials |
| From five stopped disks and a copy of the archive | All 650 came back, with the revocation and the erasure |
| From three disks, with the store lost | Every query that needed archived reports was refused. The revocation and the erasure held |

No answer was wrong or short, and nothing that a source had was seen to be lost.

## Where the stranger stumbled

| What happened | What the guide now says |
|---|---|
| It looked for `servers/1` to `servers/5`, and `bootstrap` waited two minutes for servers 6 to 10 | Servers have new ids, and `server.toml` says whose each folder is |
| The rehearsal was one sentence, above steps that begin "Stop the old servers for good" | Which steps a rehearsal follows |
| The last step began "Once queries work", but one vehicle's query never did | Such a query needs `--skip-lost`, and an alarm is to be expected |
| "Declare them wiped" gave no ids | They are the old servers' |
| No row fitted a store that was lost, and `--revoked FILE` was not explained | Both are in the table |
| Steps 7 to 11 did not say which group's folder to use | The new one |
| "Only when they are old" did not say how much is at stake | One to three days, by default |

Two more gaps were seen only on reading: nothing said to back up the new `authority/` or renew Prometheus's targets, or how to install the new folders.

## Faults in what the program said

These are as of `b14fd206`.

- With `--store-is-lost`, the question named only the *later* reports as lost, though 600 of the 650 older ones were being given up.
- `send` warned that it "expected report 250 to be next, and the group expects 250".
- `restore` did not name the new ids, printed its table twice, and gave 400 days as `34560000s`.
- A refused query gave its lost span in milliseconds since 1970, where `status` gave dates.

## The trial again

The same model, by then no stranger, repeated the rehearsal and the restores from the archive and from five disks with `18be7b46`, which needs `--unprotected` for a folder. It compared every report each time, with the same results.
The question now names the older reports that a lost store had, and the command lists the new ids. The other four faults of wording were left as they are.

# For one group, scraped as in prometheus.yml. "page" means that reports are waiting, or soon will be,
# or that history cannot be read.
groups:
  - name: wrenfield
    rules:
      # The first alerts fire on the absence of proof, since a dead server reports no fault. Only a leader can prove a
      # claim, and one scrape may fall between two leaders, so a proof counts for three scrapes.
      - record: log_claim:wrenfield_proven:max45s
        expr: max by (log, claim) (max_over_time(wrenfield_log_claim{standing="holds"}[45s]))

      # It has no label of a shard or a server, so it stays one alert while an outage spreads, even to every server.
      - alert: WrenfieldNotAcknowledging
        expr: |
          (max(max_over_time(wrenfield_shards[1h])) or vector(1))
          - (sum(log_claim:wrenfield_proven:max45s{claim="acks"}) or vector(0)) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards have not been shown to take reports, or cannot be scraped. `wrenfield status` says why."

      # Shards commit just as well when no server has the keys, the time or the nonces to answer a vehicle.
      - alert: WrenfieldNoServerInService
        expr: max(wrenfield_can_receive) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Servers are running, but none can answer vehicles. `wrenfield status` says why."

      - alert: WrenfieldShardUnreached
        expr: count(wrenfield_shards_unreached > 0 and on (instance) wrenfield_healthy == 1) unless on () ALERTS{alertname="WrenfieldNotAcknowledging"}
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} servers are in the routes, but get no answer from some shard. `wrenfield status` names them."

      - alert: WrenfieldRefusingReports
        expr: |
          sum(rate(wrenfield_dropped_total{reason=~"busy|disk_full|not_ready|unanswered"}[2m])) + sum(rate(wrenfield_replies_dropped_total[2m]))
          > 0.01 * sum(rate(wrenfield_acks_total[2m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "More than 1% of packets are being told to try again, or get no answer. Look for a slow or full disk, or add servers."

      # Servers cannot see packets that never arrive, and cannot tell those that they fail to open from an attack.
      - alert: WrenfieldAcksFallen
        expr: sum(rate(wrenfield_acks_total[2m])) <= 0.05 * sum(rate(wrenfield_acks_total[1d])) and sum(wrenfield_shard_reports) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Acks are under a twentieth of the last day's rate. Check the routes, the router and the firewall, and REFUSED in `wrenfield status`."

      # One server's share is too small for that to notice. Its usual rate is a median, so that one which has stood in
      # for another for some hours is not missed when the routes go back.
      - record: instance:wrenfield_acks:rate2m
        expr: rate(wrenfield_acks_total[2m])
      - alert: WrenfieldServerSilent
        expr: |
          count(
            instance:wrenfield_acks:rate2m < 0.05 * (quantile_over_time(0.5, instance:wrenfield_acks:rate2m[1d]) > 1)
            and on (instance) wrenfield_healthy == 1
          ) unless on () ALERTS{alertname=~"WrenfieldAcksFallen|WrenfieldNotAcknowledging"}
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} healthy servers have stopped acknowledging. Check their routes and firewalls, or `wrenfield drain` them."

      # A server that acknowledges less than that must be silent for far longer before it means anything.
      - record: instance:wrenfield_acks:increase1h
        expr: increase(wrenfield_acks_total[1h])
      - alert: WrenfieldQuietServerSilent
        expr: |
          instance:wrenfield_acks:increase1h == 0 and quantile_over_time(0.5, instance:wrenfield_acks:increase1h[1d]) > 10
          and on (instance) wrenfield_healthy == 1
          unless on () ALERTS{alertname=~"WrenfieldServerSilent|WrenfieldAcksFallen|WrenfieldNotAcknowledging"}
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is healthy, but has acknowledged nothing for an hour. Check its routes and its firewall."

      # Each vehicle is counted once: a shard's old and new leaders are not added, and nor are a parent and its children.
      # A count lasts for three scrapes, since a new leader takes 10 s to make its first.
      - record: log:wrenfield_vehicles:max45s
        expr: max by (log) (last_over_time(wrenfield_shard_vehicles[45s])) unless on (log) last_over_time(wrenfield_shard_superseded[45s])
      - record: log_span:wrenfield_vehicles_silent:max45s
        expr: max by (log, span) (last_over_time(wrenfield_shard_vehicles_silent[45s])) and on (log) log:wrenfield_vehicles:max45s
      - record: fleet:wrenfield_shards_uncounted:count
        expr: max(max_over_time(wrenfield_shards[45s])) - (count(log:wrenfield_vehicles:max45s) or vector(0))
      # The fleet's totals are absent while any shard is uncounted.
      - record: fleet:wrenfield_vehicles:sum
        expr: sum(log:wrenfield_vehicles:max45s) and on () fleet:wrenfield_shards_uncounted:count == 0
      - record: span:wrenfield_vehicles_silent:sum
        expr: sum by (span) (log_span:wrenfield_vehicles_silent:max45s) and on () fleet:wrenfield_shards_uncounted:count == 0
      # Of those heard in the last hour, the share that has not been for 15 minutes. It goes by whichever shards are
      # counted, and is absent below 20 vehicles.
      - record: fleet:wrenfield_vehicles_fallen_silent:ratio
        expr: |
          (sum(log_span:wrenfield_vehicles_silent:max45s{span="15m"}) - sum(log_span:wrenfield_vehicles_silent:max45s{span="1h"}))
          / (sum(log:wrenfield_vehicles:max45s) - sum(log_span:wrenfield_vehicles_silent:max45s{span="1h"}) >= 20)
      # Vehicles also fall silent when they park. What is usual is the most at about this time yesterday, or a week ago.
      - alert: WrenfieldVehiclesFallenSilent
        expr: |
          fleet:wrenfield_vehicles_fallen_silent:ratio > 0.1
          unless fleet:wrenfield_vehicles_fallen_silent:ratio <= 0.1 + max_over_time(fleet:wrenfield_vehicles_fallen_silent:ratio[1h] offset 23h30m)
          unless fleet:wrenfield_vehicles_fallen_silent:ratio <= 0.1 + max_over_time(fleet:wrenfield_vehicles_fallen_silent:ratio[1h] offset 6d23h30m)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the vehicles that reported in the last hour have been silent for 15 minutes. `wrenfield vehicles --silent 15min` lists them."

      - alert: WrenfieldVehiclesUncounted
        expr: |
          fleet:wrenfield_shards_uncounted:count > 0 and on () count(wrenfield_shard_sessions)
          unless on () ALERTS{alertname="WrenfieldNotAcknowledging", alertstate="firing"}
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Nobody can tell whether the vehicles of {{ $value }} shards are silent. See `wrenfield status`, and finish any upgrade."

      - alert: WrenfieldAcksSlow
        expr: 1 - sum(rate(wrenfield_ack_seconds_bucket{le="0.25"}[2m])) / sum(rate(wrenfield_ack_seconds_count[2m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of acks take over 250 ms. wrenfield_sync_seconds and wrenfield_commit_seconds show where."

      # A shard that is down altogether has paged already.
      - alert: WrenfieldHistoryUnreadable
        expr: log_claim:wrenfield_proven:max45s{claim="reads"} == 0 and on (log) max by (log) (wrenfield_log_leading) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Some history of shard {{ $labels.log }} cannot be read. Wipe no disk, and run `wrenfield status`."

      # A shard that has split claims reads but not acks. They are counted, since one whose servers are all dead says nothing.
      - alert: WrenfieldClosedShardDown
        expr: |
          max(wrenfield_shards_by_phase{phase="closed"}) - (count(
            max by (log) (max_over_time(wrenfield_log_leading[45s])) == 1
            and on (log) log_claim:wrenfield_proven:max45s{claim="reads"}
            unless on (log) log_claim:wrenfield_proven:max45s{claim="acks"}
          ) or vector(0)) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards that have split have no leader, so their history cannot be read. `wrenfield status` says why."

      # It never ends, so silence it once those vehicles have been enrolled again. The count tells a later loss apart.
      - alert: WrenfieldShardGivenUp
        expr: count_values("shards", max(wrenfield_shards_given_up) > 0)
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.shards }} shards lost all five replicas, and were given up. Enrol their vehicles again under new names."

      - alert: WrenfieldControlGroupStalled
        expr: absent(wrenfield_log_leading{log="control"} == 1) and on () count(wrenfield_shards)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The control group is committing nothing, so no key is minted and nothing repaired. `wrenfield status` says whom it awaits."

      # Keys are kept a day ahead, unless the rekey period is minutes long: lower this for such a group.
      - alert: WrenfieldKeysRunningLow
        expr: min(wrenfield_keys_left_seconds) < 12 * 3600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "A server's keys run out in {{ $value | humanizeDuration }}, and its acks with them. Is the control group up?"

      - alert: WrenfieldShardShortOfReplicas
        expr: max by (log) (wrenfield_log_current_copies) < 5
        # Longer than tuning.replace_after_s, so that the group has had its chance to repair itself.
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Log {{ $labels.log }} has {{ $value }} current copies of 5. See `wrenfield status`."

      # Each shard is judged by its most advanced replica, since one that is holding a rekey up may have no leader.
      # One that has had no rekey has missed one only if it was taking reports by then, unlike that of a new site.
      - record: log:wrenfield_shard_last_rekey:latest
        expr: wrenfield_shard_last_rekey and topk by (log) (1, wrenfield_log_applied)
      # Rekeys that are run at once may commit in different orders, so each shard need only have had the others' last.
      - alert: WrenfieldRekeyPending
        expr: |
          count(count_values("id", log:wrenfield_shard_last_rekey:latest > 0)) > 1
            unless min(
              count by (id) (max by (log, id) (wrenfield_shard_recent_rekey) and on (log) log:wrenfield_shard_last_rekey:latest)
              and count_values("id", log:wrenfield_shard_last_rekey:latest > 0)
            ) >= count(log:wrenfield_shard_last_rekey:latest > 0)
          or min(wrenfield_shard_keys_since_seconds and log:wrenfield_shard_last_rekey:latest == 0)
            < min(wrenfield_shard_keys_since_seconds and log:wrenfield_shard_last_rekey:latest > 0)
          or min(max by (log) (wrenfield_shard_key_series)) < max(wrenfield_key_series)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Some shard has not carried out the last rekey. Mend what `wrenfield status` shows, and run `wrenfield rekey`."

      - alert: WrenfieldServerOut
        expr: up{job="wrenfield"} == 0 or max without (health) (wrenfield_healthy) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy. `wrenfield status` says why."

      # A server that keeps falling slow is in service between times, so this goes by the share of the time.
      - alert: WrenfieldServerSlow
        expr: avg_over_time(wrenfield_slow[10m]) > 0.25
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers. Look at its {{ $labels.cause }}, or run `wrenfield remove`."

      # Servers whose clocks are all wrong alike cannot tell, so this goes by Prometheus's own clock.
      - alert: WrenfieldDatesWrong
        expr: abs(quantile(0.5, wrenfield_date_seconds - timestamp(wrenfield_date_seconds))) > 15
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Reports are being dated {{ $value | humanizeDuration }} off, and will keep those dates. Put most servers' clocks right."

      - alert: WrenfieldClockSkew
        expr: abs(wrenfield_clock_skew_seconds) > 5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the group's date. Check its NTP."

      # The first is by the server's own data. The second catches anything else that fills its disk.
      - alert: WrenfieldDiskFillingUp
        expr: wrenfield_disk_left_seconds < 14 * 86400 or wrenfield_disk_free_bytes < 0.1 * wrenfield_disk_size_bytes
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has under two weeks or 10% of its disk left. See `wrenfield status`, and then `add` or `retain`."

      - alert: WrenfieldShardOutOfSpace
        expr: max by (log) (wrenfield_shard_out_of_space) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.log }} refuses reports for want of disk space. Free some, or run `wrenfield retain` or `wrenfield add`."

      - alert: WrenfieldHistoryDamaged
        expr: max by (log) (wrenfield_log_claim{claim="redundancy", standing="fails"} and on (instance, log) wrenfield_log_leading == 1) == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The history of shard {{ $labels.log }} has been short of copies for an hour. Run `wrenfield status`."

      # After a crash, a server takes two hours to read back each terabyte. Raise this if yours hold more than that.
      - alert: WrenfieldRedundancyUnproven
        expr: log_claim:wrenfield_proven:max45s{claim="redundancy"} == 0 unless on (log) ALERTS{alertname="WrenfieldHistoryDamaged"}
        for: 3h
        labels: { severity: ticket }
        annotations:
          summary: "For hours, log {{ $labels.log }} has not been shown to survive two lost disks. Wipe no disk, and run `wrenfield status`."

      # These two catch whatever else makes `status` say `degraded`, and has no alert of its own.
      - alert: WrenfieldServerDegraded
        expr: |
          max by (instance, claim) (wrenfield_server_claim{standing="fails"}) == 1
          unless on (instance) ALERTS{alertname=~"WrenfieldServerOut|WrenfieldServerSlow|WrenfieldClockSkew|WrenfieldDiskFillingUp"}
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The claim `{{ $labels.claim }}` fails at {{ $labels.instance }}. `wrenfield status` says why."

      - alert: WrenfieldShardDegraded
        expr: log_claim:wrenfield_proven:max45s{claim=~"room|service"} == 0
        # A replica that is moving counts, and takes a while.
        for: 3h
        labels: { severity: ticket }
        annotations:
          summary: "For hours, the claim `{{ $labels.claim }}` has not held for log {{ $labels.log }}. `wrenfield status` says why."

      - alert: WrenfieldInvalidDirectory
        expr: increase(wrenfield_dropped_total{reason="invalid_directory"}[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} was sent a directory that no honest server would send, or its log says that it drafted one. See 'A stolen server' in the guide."

      - alert: WrenfieldInvalidEntry
        expr: increase(wrenfield_dropped_total{reason="invalid_entry"}[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} was sent a log entry that no honest leader would send. See 'A stolen server' in the guide."

      - alert: WrenfieldArchiveBehind
        expr: max(wrenfield_archive_behind_seconds) > 3600
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind, and local disks are growing. `wrenfield status` says why."

      - alert: WrenfieldArchiveLacksReports
        expr: max(wrenfield_archive_lacks_seconds) > 600
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Losing every server now would lose the last {{ $value | humanizeDuration }} of reports. `wrenfield status` says why."

      - alert: WrenfieldArchiveUnusable
        expr: count(wrenfield_archive_usable == 0) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} servers cannot use the archive, so reads of old history fail. `wrenfield status` says why."

      - alert: WrenfieldArchiveDamaged
        expr: max by (log) (wrenfield_archive_objects_damaged) > 0
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.log }} has objects missing from the archive or damaged. `wrenfield status` names them."

      # One vehicle may lie, so it cannot page anyone.
      - alert: WrenfieldVehiclesMissReports
        expr: sum(max by (log) (wrenfield_shard_alarms_unexplained)) > 1
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} vehicles say that acknowledged reports are gone. Have the disks gone back to snapshots? See `wrenfield status`."

      - alert: WrenfieldSessionsFlagged
        expr: sum(max by (log) (wrenfield_shard_alarms)) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The reports of {{ $value }} vehicles are flagged as perhaps incomplete. `wrenfield status` says what to do."

      # A rollout fills a shard for a minute or two, until that has split.
      - alert: WrenfieldMailboxesFull
        expr: max by (log) (wrenfield_shard_mailbox_bytes) > 0.9 * 32 * 1024 * 1024
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.log }} has little room for commands, and refuses senders that have many pending. `wrenfield status` says what to do."

      - alert: WrenfieldErasureLate
        expr: max by (log) (wrenfield_shard_erasure_age_seconds) > 23 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.log }} has a week at most to destroy reports that were erased. `wrenfield status` says what it is waiting for."

      - alert: WrenfieldPurgesTooLong
        expr: max by (log) (wrenfield_shard_purge_seconds) > 13 * 86400 * 2 / 3
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The archive of shard {{ $labels.log }} is two thirds of the way to a size at which erasures miss their 30 days. `wrenfield status` gives that size."

      - alert: WrenfieldUnreadableFrames
        expr: rate(wrenfield_dropped_total{reason="bad_frame"}[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot read what a peer sends. Compare their versions."

      - alert: WrenfieldKernelDropsDatagrams
        expr: rate(wrenfield_kernel_dropped_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The socket of {{ $labels.instance }} keeps overflowing. `wrenfield status` says if its buffer is small; otherwise it lacks CPU."

      - alert: WrenfieldAuditLinesLost
        expr: increase(wrenfield_audit_lines_lost_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has answered calls that are not in its audit log. Check that log's disk, or whatever reads it."

      - alert: WrenfieldNoRestartProof
        expr: wrenfield_restart_proof_kept == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A crash of {{ $labels.instance }} would count as a reboot. `wrenfield status` says what its runtime directory lacks."

//! History that is damaged, missing or on its way to another server.

use std::fs;

use directory::{LogId, ServerId};
use rand::distr::{Alphanumeric, SampleString};
use wire::ShardId;

use crate::rig::{Group, assert_mentions, wait_for, wait_until};

/// The preferred leader comes first.
fn voters(group: &Group, shard: ShardId) -> [u16; 5] {
    group.api(1).directory().unwrap().layout.shards[&shard]
        .placement
        .target
        .map(|server| server.0)
}

/// Flushes, and waits until every voter has dropped its log.
fn flush(group: &Group, shard: ShardId) {
    let checkpoint = |server| {
        fs::read(
            group
                .paths
                .data_dir(ServerId(server))
                .join(format!("shards/{shard}/checkpoint")),
        )
    };
    let before = voters(group, shard).map(|server| (server, checkpoint(server).ok()));
    group.flush(1);
    wait_until("every checkpoint", || {
        before
            .iter()
            .all(|(server, old)| checkpoint(*server).ok() != *old)
    });
}

/// Enrolls "lorry", and has it send this many kilobytes.
fn fill(group: &Group, kilobytes: usize) -> ShardId {
    let shard = group.enroll("lorry").vehicle.session().prefix().root();
    let noise = |_| Alphanumeric.sample_string(&mut rand::rng(), 1000) + "\n";
    group.send_many("lorry", &(0..kilobytes).map(noise).collect::<String>());
    flush(group, shard);
    shard
}

fn wipe(group: &Group, server: u16) {
    group.kill(server);
    fs::remove_dir_all(group.paths.data_dir(ServerId(server))).unwrap();
}

fn is_caught_up(group: &Group, shard: ShardId, server: u16) -> bool {
    let logs = group
        .api(server)
        .status()
        .map(|status| status.logs)
        .unwrap_or_default();
    let seen = logs
        .into_iter()
        .find(|(log, _)| *log == LogId::Shard(shard))
        .and_then(|(_, seen)| seen);
    seen.is_some_and(|seen| {
        seen.replica
            .followers
            .iter()
            .any(|it| it.server.0 == server && it.live && it.recovered && it.caught_up)
    })
}

#[test]
fn a_segment_that_every_holder_has_lost_stops_no_follower_and_can_be_abandoned() {
    let group = Group::new();
    let shard = fill(&group, 3);
    let voters = voters(&group, shard);
    let oldest = Vec::from_iter(
        voters
            .iter()
            .flat_map(|server| group.segments(*server, shard)),
    );
    group.start("send lorry", "later\n").succeeds();
    flush(&group, shard);
    oldest
        .iter()
        .for_each(|file| fs::remove_file(file).unwrap());

    wipe(&group, voters[4]);
    let _restarted = group.start_server(voters[4]);

    let checkpoint = group
        .paths
        .data_dir(ServerId(voters[4]))
        .join(format!("shards/{shard}/checkpoint"));
    wait_until("the follower to catch up", || {
        checkpoint.exists() && is_caught_up(&group, shard, voters[4])
    });
    assert_eq!(group.query("lorry --last 1"), ["later"]);
    let page = wait_for("the loss", || {
        Some(group.run("status")).filter(|it| it.contains("No server has"))
    });
    assert_mentions(
        &page,
        &[&format!("shard {shard}"), "unsafe-recover --history"],
    );
    assert_mentions(
        &group.refuse("unsafe-recover --history"),
        &["the reports of sessions", "--yes"],
    );
    let said = group.run("unsafe-recover --history --accept-data-loss");
    assert_mentions(
        &said,
        &[
            "is gone",
            &format!("shard {shard}: the reports of sessions"),
        ],
    );
    group.wait_until_healthy();
    assert_mentions(&group.refuse("query lorry"), &["abandoned"]);
    assert_eq!(group.query("lorry --from 3"), ["later"]);
    assert_mentions(&group.refuse("feed"), &["abandoned", "--skip-lost"]);
    assert_eq!(group.run("feed --skip-lost").lines().count(), 1);

    // A reader tries this server first, and must still skip when another answers.
    let layout = group.api(1).directory().unwrap().layout;
    group.kill(layout.shards[&shard].placement.target[0].0);
    let mut feed = group.start("feed --follow --skip-lost", "");
    wait_until("the later report", || {
        assert!(!feed.has_ended(), "{}", feed.stderr());
        feed.stdout().lines().count() == 1
    });
}

#[test]
fn a_leader_whose_history_is_damaged_answers_long_before_it_is_repaired() {
    let mut group = Group::new();
    // So that the leader holds the lorry's reports, whichever part they are in.
    group.run("redundancy five-copies");
    let shard = fill(&group, 16_000);
    let leader = voters(&group, shard)[0];
    group.restart_with(|tuning| tuning.repair_mib_per_s = 1);
    wait_until("the preferred leader", || {
        group.status()["shards"][shard.0 as usize]["leader"] == leader
    });
    let files = group.segments(leader, shard);
    files
        .iter()
        .for_each(|file| fs::write(file, "damaged").unwrap());

    let mut query = group.start("query lorry --last 2 --format text", "");

    assert_eq!(query.succeeds().lines().count(), 2);
    assert!(
        files
            .iter()
            .all(|file| fs::metadata(file).map_or(0, |it| it.len()) < 1 << 20),
        "it waited for repair"
    );
}

#[test]
fn a_replica_that_moves_away_while_it_is_being_rebuilt_gives_up_at_once() {
    let mut group = Group::new();
    let shard = fill(&group, 24_000);
    let leaving = voters(&group, shard)[4];
    let config_file = group.paths.server_config(ServerId(leaving));
    let mut config = daemon::Config::load(&config_file).unwrap();
    config.tuning.repair_mib_per_s = 1;
    fs::write(config_file, config.to_toml().unwrap()).unwrap();
    wipe(&group, leaving);
    let _restarted = group.start_server(leaving);
    let folder = group
        .paths
        .data_dir(ServerId(leaving))
        .join(format!("shards/{shard}"));
    let held_bytes = || -> u64 {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        files
            .filter_map(|file| file.metadata().ok())
            .map(|file| file.len())
            .sum()
    };
    wait_until("the copy to begin", || held_bytes() > 200_000);

    group.run(&format!("drain {leaving}"));

    wait_until("the replica to be deleted", || {
        assert!(held_bytes() < 20_000_000, "it went on copying");
        !folder.exists()
    });
    assert_eq!(group.query("lorry").len(), 24_000);
    group.stop();
}

#[test]
fn coded_history_is_compacted_read_with_two_servers_gone_and_converted_to_five_copies() {
    let group = Group::with("--vehicles 60");
    assert_mentions(&group.run("redundancy"), &["coded"]);
    let shard = fill(&group, 300);
    group.start("send lorry", "later\n").succeeds();
    let (voters, reports) = (voters(&group, shard), group.query("lorry"));
    let files = || voters.map(|server| group.segments(server, shard).len());

    group.run("compact");
    assert_eq!(files(), [1; 5]);

    // One of them holds the lorry's part, which must now be decoded.
    let part = directory::Piece::of(group.van("lorry").vehicle.session()).index();
    let gone = [voters[part], voters[3]];
    gone.into_iter().for_each(|server| wipe(&group, server));
    wait_until("`status` to show the risk", || {
        group.run("status").contains("can lose no further disk")
    });
    assert_eq!(group.query("lorry"), reports);
    assert_eq!(
        group
            .run("feed")
            .lines()
            .filter(|line| line.contains("\"seq\":300,"))
            .count(),
        1
    );

    let _restarted = gone.map(|server| group.start_server(server));
    group.wait_until_healthy();
    assert_eq!(files(), [1; 5]);
    group.run("redundancy five-copies");
    wait_until("whole copies", || files() == [3; 5]);
    assert_eq!(group.query("lorry"), reports);
}

//! A server whose disk hangs, and whose process goes on answering.

use drill::Syncs;
use serde_json::Value;

use crate::rig::{ManualGroup, assert_mentions, wait_for, wait_until};

/// What `status` says of the shard that has reports.
fn van_shard(group: &ManualGroup, pointer: &str) -> Option<u16> {
    let mut command = group.shell.start("status --json", "");
    command.wait();
    let status: Value = serde_json::from_str(&command.stdout()).ok()?;
    let shard = status["shards"]
        .as_array()?
        .iter()
        .find(|shard| shard["reports"].as_u64() > Some(0))?;
    Some(shard.pointer(pointer)?.as_u64()? as u16)
}

/// One voter is away, so it takes all three others.
#[test]
fn a_leader_whose_flushes_hang_hands_over_and_is_named() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.wait_for_advice("[]");
    let shards = group
        .api(1)
        .directory()
        .unwrap()
        .layout
        .shards
        .into_values();
    let shards = Vec::from_iter(shards.map(|it| it.placement));
    let hung =
        shards[wait_for("the van's shard", || van_shard(&group, "/id/shard")) as usize].target[0].0;
    let [away, sound] = [1, 2].map(|after| (hung + after - 1) % 5 + 1);
    let disk = group.restart_with_dials(hung);
    group.wait_for_advice("[]");
    wait_until("it to lead again", || {
        van_shard(&group, "/leader") == Some(hung)
    });
    group.kill(&[away]);

    disk.set_syncs(Syncs::Hang, "/shards/");
    // A leader with two flushes unwritten refuses a backlog.
    for report in ["second", "third"] {
        group.send(report, sound, 100).succeeds();
        wait_until("a flush to begin", || group.api(sound).flush().is_ok());
    }
    let backlog = ["backlog"; 100].join("\n");
    group.send(&backlog, sound, 100).succeeds();
    wait_for("another leader", || {
        van_shard(&group, "/leader").filter(|&leader| leader != hung)
    });
    group.wait_for_advice("is slow: its disk");

    disk.set_syncs(Syncs::Work, "");
    group.start(&[away]);
    wait_until("it to be given its shard back", || {
        van_shard(&group, "/leader") == Some(hung)
    });
    assert_eq!(
        group.shell.run("query van"),
        format!("first\nsecond\nthird\n{backlog}\n")
    );
}

/// Its log keeps up until its memory is full of flushes, and from then on it is no voter at all.
#[test]
fn a_follower_whose_flushes_hang_is_not_counted_on_while_another_server_is_stopped() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.wait_for_advice("[]");
    let shards = group
        .api(1)
        .directory()
        .unwrap()
        .layout
        .shards
        .into_values();
    let shards = Vec::from_iter(shards.map(|it| it.placement));
    let voters =
        shards[wait_for("the van's shard", || van_shard(&group, "/id/shard")) as usize].target;
    let [hung, sound] = [voters[3].0, voters[4].0];
    let disk = group.restart_with_dials(hung);
    group.shell.run("status --wait");

    disk.set_syncs(Syncs::Hang, "/shards/");
    group.send("second", sound, 100).succeeds();
    wait_until("a flush to begin", || group.api(sound).flush().is_ok());
    group.wait_for_advice("is slow: its disk");
    group
        .shell
        .run(&format!("safe-to wipe {hung} --wait --dry-run"));

    let mut asked = group.shell.start(&format!("safe-to stop {sound}"), "");
    assert_eq!(asked.wait().code(), Some(3));
    assert_mentions(&asked.stdout(), &["One more failure would then stop"]);
}

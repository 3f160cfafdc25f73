//! More servers are lost for good than a shard can spare.

use std::collections::BTreeSet;

use directory::ServerId;
use vehicle::Outbox;
use wire::Kind;

use crate::rig::{Group, assert_mentions, wait_for, wait_until};

/// With no quorum, only the root key can remove a server.
fn removal(group: &Group, id: u16) -> directory::Signed<directory::Removal> {
    let (server, recovered_in) = (ServerId(id), 0);
    let authority = authority::Authority::open(group.paths.dir()).unwrap();
    authority.sign(directory::Removal {
        server,
        recovered_in,
    })
}

#[test]
fn a_shard_that_has_lost_three_replicas_goes_on_only_once_the_loss_is_accepted() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    group.wait_until_healthy();
    let voters = group.voters(&format!(
        "/shards/{}",
        van.vehicle.session().prefix().root()
    ));
    let ([a, b, c], kept) = voters.split_first_chunk().unwrap();

    // The second report is saved on those three alone.
    kept.iter().for_each(|&server| group.kill(server));
    van.report(group.router());
    assert_mentions(
        &group.refuse(&format!("unsafe-recover {a} {b} {c}")),
        &["is still running"],
    );
    [a, b, c].into_iter().for_each(|&server| group.kill(server));
    assert_mentions(
        &group.refuse(&format!("unsafe-recover {a} {b} {c}")),
        &["must answer"],
    );
    let _kept: Vec<_> = kept
        .iter()
        .map(|&server| group.start_server(server))
        .collect();

    let api = group.api(kept[0]);
    [a, b].into_iter().for_each(|&lost| {
        wait_until("a removal", || {
            api.remove_by_root(&removal(&group, lost)).is_ok()
        })
    });
    assert_mentions(
        &group.refuse(&format!("remove {c}")),
        &["could lose", "unsafe-recover"],
    );
    wait_until("the removals to spread", || {
        group
            .start(&format!("unsafe-recover {c}"), "")
            .fails()
            .contains("--yes")
    });

    let mut unsafe_recovery = group.start(&format!("unsafe-recover {c} --accept-data-loss"), "");
    wait_until("the unsafe recovery", || {
        unsafe_recovery.stdout().contains("abandoned")
    });
    for lost in [a, b, c] {
        group.run(&format!("add --site {}", lost.div_ceil(2)));
    }
    unsafe_recovery.succeeds();
    assert_eq!(group.query("van"), ["report 0"]);

    let before = van.epoch();
    van.report(group.router());
    assert_eq!(group.query("van"), ["report 0", "report 2"]);
    assert!(van.epoch() > before && van.acks.iter().any(|ack| ack.renumbered.is_some()));
    assert_eq!(
        BTreeSet::from_iter(van.acks.iter().map(|ack| ack.nonce)).len(),
        van.acks.len()
    );
}

#[test]
fn a_fresh_rekey_that_only_the_lost_servers_knew_of_is_not_undone_and_locks_no_vehicle_out() {
    let group = Group::new();
    let (mut parked, mut van) = (group.enroll("parked"), group.enroll("van"));
    parked.report(group.router());
    let under_the_old_series = parked.capture();
    group.wait_until_healthy();
    let [a, b, c] = *group.voters("/control").first_chunk().unwrap();
    let kept = Vec::from_iter((1..=6).filter(|server| ![a, b, c].contains(server)));

    // Some shard now lacks a quorum, so the command is interrupted before it learns that it took effect.
    kept.iter().for_each(|&server| group.kill(server));
    let rekey = group.start("rekey --fresh", "");
    wait_until("the new seeds", || {
        group.api(a).directory().unwrap().series == 1
    });
    van.queue();
    wait_until("the van to store the new handshake key", || {
        van.step(group.server(a));
        van.vehicle.outbox().handshake_key().is_some()
    });
    drop(rekey);
    [a, b, c].into_iter().for_each(|server| group.kill(server));
    let _kept: Vec<_> = kept
        .iter()
        .map(|&server| group.start_server(server))
        .collect();
    wait_until("all to answer", || {
        group
            .start(&format!("unsafe-recover {a} {b} {c}"), "")
            .fails()
            .contains("--yes")
    });

    let unsafe_recovery = group.start(
        &format!("unsafe-recover {a} {b} {c} --accept-data-loss"),
        "",
    );
    wait_until("the unsafe recovery", || {
        unsafe_recovery.stdout().contains("abandoned")
    });
    drop(unsafe_recovery);
    for lost in [a, b, c] {
        group.run(&format!("add --site {}", lost.div_ceil(2)));
    }
    group.wait_until_healthy();

    van.flush(group.router());
    assert_eq!(van.epoch().series, 2);
    let reply = parked.exchange(group.server(kept[0]), &under_the_old_series.bytes);
    assert_eq!(Kind::of(&reply), Ok(Kind::Expired));
    group.enroll("newcomer").report(group.router());
    group.run("rekey --fresh");
}

#[test]
fn status_says_why_shards_wait_after_removals_through_servers_that_could_not_reach_each_other() {
    let group = Group::new();
    // A server takes a removal only while it is in touch with another site.
    [1, 2, 3, 5]
        .into_iter()
        .for_each(|server| group.kill(server));
    for lost in [1, 2] {
        wait_until("a removal", || {
            group.api(6).remove_by_root(&removal(&group, lost)).is_ok()
        });
    }
    [4, 6].into_iter().for_each(|server| group.kill(server));
    let (first, _fifth) = (group.start_server(1), group.start_server(5));
    wait_until("the third removal", || {
        group.api(5).remove_by_root(&removal(&group, 3)).is_ok()
    });
    drop(first);

    let _rest = [4, 6].map(|server| group.start_server(server));
    let page = wait_for("the news to spread", || {
        Some(group.run("status")).filter(|page| page.contains("Three or more"))
    });
    assert_mentions(
        &page,
        &[
            "stalled",
            "could lose acknowledged reports",
            "wrenfield unsafe-recover",
        ],
    );

    wait_until("all to agree", || {
        group
            .start("unsafe-recover", "")
            .fails()
            .contains("Servers 1, 2 and 3 may have")
    });
    let _unsafe_recovery = group.start("unsafe-recover --accept-data-loss", "");
    let mut van = group.enroll("van");
    van.report(group.router());
    assert_eq!(group.query("van"), van.reports);
}

//! One vehicle cannot take more than its share, and loses nothing by being held to it.

use crate::rig::{Group, assert_mentions, wait_until};

#[test]
fn a_greedy_vehicle_is_held_to_its_quota_named_and_loses_nothing() {
    let group = Group::new();
    assert_mentions(
        &group.run("quota"),
        &[
            "200 reports",
            "a backlog of 50,000 reports or 51,200,000 bytes",
        ],
    );
    assert_mentions(
        &group.run("quota --reports-per-s 1 --backlog 5"),
        &["1 report and 204,800 bytes"],
    );
    wait_for_backlog(&group, 5);
    let (mut greedy, mut modest, router) = (
        group.enroll("greedy"),
        group.enroll("modest"),
        group.router(),
    );

    // At one a second these take a quarter of an hour, which is longer than any test may wait.
    (0..900).for_each(|_| greedy.queue());
    wait_until("the greedy vehicle to be named", || {
        (0..20).for_each(|_| greedy.step(router));
        group.run("vehicle greedy").contains("over its quota")
    });
    assert!(group.query("greedy").len() < 900);
    modest.report(router);
    assert_mentions(&group.run("vehicle modest"), &["1 report saved"]);

    // A vehicle that has been told to wait may do so for a minute. This one is restarted instead.
    group.run("quota --reports-per-s 200 --backlog 50000");
    wait_for_backlog(&group, 50_000);
    let mut greedy = greedy.reboot();
    greedy.flush(router);
    assert_eq!(group.query("greedy"), greedy.reports);
}

fn wait_for_backlog(group: &Group, backlog: u32) {
    let knows = |id| {
        group
            .api(id)
            .directory()
            .is_ok_and(|it| it.quota.backlog == backlog)
    };
    wait_until("the quota to spread", || (1..=6).all(knows));
}

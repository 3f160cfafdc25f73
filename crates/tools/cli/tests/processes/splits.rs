//! `wrenfield split`, on real processes.

use directory::Phase;

use crate::rig::{Group, wait_for};

#[test]
fn a_shard_splits_twice_under_load_and_every_report_outlives_a_restart_of_the_group() {
    let mut group = Group::new();
    let mut session = None;
    group.under_load(|root| {
        let van = *session.insert(group.api(1).find("van").unwrap().unwrap());
        let said = group.run(&format!("split {root}"));
        assert!(
            said.contains(&format!("shard {root} has split, and keeps")),
            "{said}"
        );
        let child = wait_for("server 1 to hear of it", || {
            let layout = group.api(1).directory().ok()?.layout;
            layout
                .shard_of(van)
                .filter(|&it| it != root && layout.phase(it) == Some(Phase::Open))
        });
        group.run(&format!("split {child}"));
        assert!(
            group
                .run(&format!("split {root}"))
                .contains("has split already")
        );
    });
    let reports = group.query("van");
    group.wait_until_healthy();

    group.stop();
    group.resume("");
    group.wait_until_healthy();
    assert_eq!(group.query("van"), reports);
    let layout = group.api(1).directory().unwrap().layout;
    assert_eq!(
        layout
            .ancestry(layout.shard_of(session.unwrap()).unwrap())
            .count(),
        3
    );
}

#[test]
fn a_split_of_a_shard_that_does_not_exist_says_so() {
    let group = Group::new();
    assert!(
        group
            .refuse("split 10003")
            .contains("there is no shard 10003")
    );
}

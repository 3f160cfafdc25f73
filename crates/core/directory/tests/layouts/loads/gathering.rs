//! A large site's quiet shards share a few servers, and busy ones do not.

use std::collections::BTreeSet;

use wrenfield_directory::{Layout, Spread};

use super::{Group, MINUTE};
use crate::{add, everyone, found, settle, shards_aimed_at, site, spreads::found_on};

/// A site's part of 400,000 reports a second, among sixty.
const QUIET: f64 = 6667.0;

fn gathered(rate: f64) -> Group {
    let mut group = Group::new(&[8; 5], &[rate; 5]);
    group.layout.begin_gathered();
    group
}

/// How many servers lead, and how many pairs of a leader and a follower there are.
fn leaders_and_links(layout: &Layout) -> (usize, usize) {
    let targets = || {
        layout
            .open_shards()
            .map(|id| layout.shards[&id].placement.target)
    };
    let links = targets().flat_map(|[leader, followers @ ..]| followers.map(|it| (leader, it)));
    (
        BTreeSet::from_iter(targets().map(|it| it[0])).len(),
        BTreeSet::from_iter(links).len(),
    )
}

#[track_caller]
fn assert_each_server_holds(replicas: std::ops::RangeInclusive<usize>, layout: &Layout) {
    let held = Vec::from_iter(
        everyone(layout)
            .into_iter()
            .map(|id| shards_aimed_at(layout, id)),
    );
    assert!(held.iter().all(|it| replicas.contains(it)), "{held:?}");
}

#[test]
fn a_group_of_any_shape_begins_gathered_in_the_same_sites() {
    let even = [5, 6, 8, 9, 20].into_iter().flat_map(|servers| {
        let of = move |sites| Spread::ALL.map(|it| found_on((1..=sites).map(site), servers, it));
        [3, 4, 5, 10].into_iter().flat_map(of)
    });
    let uneven =
        [&[8, 1, 1, 1][..], &[5, 2, 9], &[2, 2, 8, 2, 2, 6, 3]].map(|it| found(it).unwrap());
    for scattered in even.chain(uneven) {
        let mut layout = scattered.clone();
        layout.begin_gathered();
        assert!(layout.is_well_formed() && layout.gathers);
        assert_eq!(layout.survival(), scattered.survival());
        let leaders = leaders_and_links(&layout).0;
        assert!(leaders < leaders_and_links(&scattered).0);
        settle(&mut layout, &[].into());
        assert_eq!(leaders_and_links(&layout).0, leaders);
        assert_each_server_holds(1..=20, &layout);
    }
}

#[test]
fn a_quiet_group_stays_gathered_and_gives_a_new_server_something_to_follow() {
    let mut group = gathered(QUIET);
    assert_eq!(group.run(30 * MINUTE), (0, 0));
    assert_eq!(leaders_and_links(&group.layout), (5, 35));
    add(&mut group.layout, 1);
    assert_eq!(group.run(30 * MINUTE), (0, 1));
    assert_each_server_holds(1..=8, &group.layout);
}

#[test]
fn a_group_that_was_scattered_gathers_when_it_is_told_to_and_then_rests() {
    let mut group = Group::new(&[8; 5], &[QUIET; 5]);
    assert_eq!(group.run(10 * MINUTE), (0, 0));
    assert_eq!(leaders_and_links(&group.layout), (40, 160));
    group.layout.gathers = true;
    let (splits, moves) = group.run(60 * MINUTE);
    let (leaders, links) = leaders_and_links(&group.layout);
    println!("{moves} moves leave {leaders} leaders and {links} links");
    assert!(splits == 0 && leaders <= 10 && links <= 60);
    assert_each_server_holds(1..=8, &group.layout);
    assert_eq!(group.run(30 * MINUTE), (0, 0));
}

#[test]
fn a_busy_group_scatters_and_does_not_gather_again_at_night() {
    let mut group = gathered(36.0 * QUIET);
    assert_eq!(group.run(20 * MINUTE).0, 0);
    assert!(
        group.busiest_over_mean() < 1.5,
        "{}",
        group.busiest_over_mean()
    );
    group.rates.values_mut().for_each(|rate| *rate /= 36.0);
    assert_eq!(group.run(3 * 60 * MINUTE), (0, 0));
}

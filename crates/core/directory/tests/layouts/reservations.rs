//! Moves and new shards, while `safe-to` has said that some servers may go.

use keys::GroupTime;
use wrenfield_directory::Reserve;

use super::*;

fn wipe(layout: &Layout, servers: &[ServerId]) -> Reserve {
    Reserve {
        id: servers[0].0.into(),
        servers: servers.to_vec(),
        hold_s: 300,
        is_for_a_wipe: true,
        revision: layout.reservations.revision,
    }
}

#[test]
fn a_reserved_server_is_given_no_replica_until_its_reservation_ends() {
    let mut layout = found(&[3; 5]).unwrap();
    let reserved = [1, 5, 9].map(ServerId);
    let request = wipe(&layout, &reserved);
    layout.reserve(&request, GroupTime(0)).unwrap();
    let held = |layout: &Layout| reserved.map(|id| BTreeSet::from_iter(layout.logs_held_by(id)));
    let before = held(&layout);

    for id in [4, 7] {
        layout.drain(ServerId(id)).unwrap();
    }
    settle(&mut layout, &[ServerId(2)].into());
    let shard = *layout.shards.keys().next().unwrap();
    layout.split(shard, &all_present(&layout)).unwrap();
    for (now, before) in held(&layout).iter().zip(&before) {
        assert!(now.is_subset(before), "{now:?} was {before:?}");
    }

    layout.reservations.review(GroupTime(300_000), |_| None);
    settle(&mut layout, &BTreeSet::new());
    assert!(!held(&layout)[1].is_subset(&before[1]));
}

#[test]
fn a_yes_is_not_recorded_if_a_move_has_since_put_its_server_beside_a_reserved_one() {
    let mut layout = found(&[1; 5]).unwrap();
    let newcomer = add(&mut layout, 1);
    let first = wipe(&layout, &[ServerId(2)]);
    layout.reserve(&first, GroupTime(0)).unwrap();
    let second = wipe(&layout, &[newcomer]);

    layout.drain(ServerId(1)).unwrap();
    layout.plan(&all_present(&layout));

    let answer = layout.reserve(&second, GroupTime(0));
    assert_eq!(answer, Err(LayoutError::ReservationsChanged));
}

#[test]
fn nor_if_a_move_has_since_brought_three_of_its_servers_together() {
    let mut layout = found(&[1; 5]).unwrap();
    let newcomer = add(&mut layout, 1);
    let request = wipe(&layout, &[ServerId(2), ServerId(3), newcomer]);

    layout.drain(ServerId(1)).unwrap();
    layout.plan(&all_present(&layout));

    let answer = layout.reserve(&request, GroupTime(0));
    assert_eq!(answer, Err(LayoutError::ReservationsChanged));
}

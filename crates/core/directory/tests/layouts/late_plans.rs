//! A large group's plan is made away from the loop, so the layout may change before it is followed.

use super::*;

const DEAD: ServerId = ServerId(4);

/// What follows a plan to replace [`DEAD`] that `change` has overtaken, and whether all of that plan was followed.
fn overtaken_by(change: impl FnOnce(&mut Layout)) -> (Layout, bool) {
    let earlier = found(&[3; 5]).unwrap();
    let mut observed = all_present(&earlier);
    observed.present.remove(&DEAD);
    observed.away.insert(DEAD);
    let (plan, mut layout) = (earlier.make_plan(&observed), earlier.clone());
    change(&mut layout);
    let is_whole = layout.follow_plan_for(&earlier, plan, 0);
    (layout, is_whole)
}

fn aimed_at_the_dead(layout: &Layout) -> Vec<LogId> {
    let placements = layout.placements();
    Vec::from_iter(placements.filter_map(|(log, it)| it.target.contains(&DEAD).then_some(log)))
}

#[test]
fn it_leaves_alone_a_log_that_has_changed_since_and_moves_the_others() {
    let (layout, is_whole) = overtaken_by(|_| {});
    assert_eq!((aimed_at_the_dead(&layout), is_whole), (vec![], true));

    let log = *aimed_at_the_dead(&found(&[3; 5]).unwrap()).last().unwrap();
    let (layout, is_whole) = overtaken_by(|it| it.placement_mut(log).unwrap().revision += 1);
    assert_eq!((aimed_at_the_dead(&layout), is_whole), (vec![log], false));
}

#[test]
fn it_puts_no_replica_on_a_server_that_has_been_removed_or_drained_since() {
    let changes: [fn(&mut Layout); 2] = [
        |it| it.remove(ServerId(5)).unwrap(),
        |it| it.drain(ServerId(5)).unwrap(),
    ];
    for change in changes {
        let (layout, is_whole) = overtaken_by(change);
        assert!(!is_whole && layout.placements().all(|(_, it)| !it.is_moving()));
    }
}

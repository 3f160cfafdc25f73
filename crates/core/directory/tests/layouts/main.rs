//! Founding, planning and operators' changes, on groups of many shapes.

mod heirs;
mod late_plans;
mod loads;
mod recoveries;
mod reservations;
mod spreads;

use std::collections::{BTreeMap, BTreeSet};

use wrenfield_directory::{
    Addresses, DiskSpace, DiskUsage, Layout, LayoutError, LogId, LogPosition, Member, Observed,
    Placement, ServerId, Site, SiteId,
};

/// Sites stand on a line, in order.
fn site(id: u16) -> Site {
    Site {
        name: id.to_string(),
        location: [id.into(), 0.0],
        region: Default::default(),
        zone: None,
    }
}

fn member(site: u16) -> Member {
    let addresses = Addresses {
        vehicles: String::new(),
        peers: String::new(),
        api: String::new(),
    };
    Member {
        name: String::new(),
        site: SiteId(site),
        addresses,
        draining: false,
    }
}

/// `shape` has the number of servers in each site.
fn found(shape: &[u16]) -> Result<Layout, LayoutError> {
    let sites = (1..).zip(shape).map(|(id, _)| (SiteId(id), site(id)));
    let members = (1..)
        .zip(shape)
        .flat_map(|(site, &servers)| (0..servers).map(move |_| member(site)));
    Layout::found(sites.collect(), (1..).map(ServerId).zip(members).collect())
}

/// Every way to put up to 3 servers in each of 6 sites, with the number of them that a log can use.
fn shapes() -> impl Iterator<Item = ([u16; 6], usize)> {
    let shapes = (0..1 << 12).map(|digits| std::array::from_fn(|site| digits >> (2 * site) & 3));
    shapes.map(|shape: [u16; 6]| {
        (
            shape,
            shape
                .iter()
                .map(|&servers| usize::from(servers.min(2)))
                .sum(),
        )
    })
}

fn add(layout: &mut Layout, to: u16) -> ServerId {
    let id = ServerId(layout.members.len() as u16 + 1);
    layout.add(id, member(to), Some(site(to))).unwrap();
    id
}

fn everyone(layout: &Layout) -> BTreeSet<ServerId> {
    layout.servers().map(|(id, _)| id).collect()
}

fn all_present(layout: &Layout) -> Observed {
    Observed {
        present: everyone(layout),
        ..Observed::default()
    }
}

fn sites_of(layout: &Layout, placement: &Placement) -> [u16; 5] {
    placement.target.map(|id| layout.members[&id].site.0)
}

/// The promise itself, checked without `Layout::is_spread`.
#[track_caller]
fn assert_any_majority_is_three_servers_in_two_sites(layout: &Layout) {
    for (log, placement) in layout.placements() {
        let mut sites = sites_of(layout, placement);
        sites.sort_unstable();
        assert!(
            sites.windows(3).all(|three| three[0] != three[2]),
            "{log} is in sites {sites:?}"
        );
        assert_eq!(
            BTreeSet::from(placement.target).len(),
            5,
            "{log} is {placement:?}"
        );
        assert!(
            placement.holders.is_superset(&placement.target.into()),
            "{log} is {placement:?}"
        );
    }
}

/// Plans, and completes each move, until the planner is content. Returns the number of moves.
#[track_caller]
fn settle(layout: &mut Layout, away: &BTreeSet<ServerId>) -> usize {
    let (present, mut moves) = (&everyone(layout) - away, 0);
    loop {
        layout.plan(&Observed {
            present: present.clone(),
            away: away.clone(),
            ..Observed::default()
        });
        assert_any_majority_is_three_servers_in_two_sites(layout);
        let logs = layout
            .shards
            .values_mut()
            .map(|it| &mut it.placement)
            .chain([&mut layout.control]);
        let moving = Vec::from_iter(logs.filter(|placement| placement.is_moving()));
        if moving.is_empty() {
            return moves;
        }
        moves += moving.len();
        moving
            .into_iter()
            .for_each(|placement| placement.settle(placement.revision, LogPosition::default()));
        assert!(moves < 1000, "the planner never rests");
    }
}

#[test]
fn a_group_of_any_shape_is_founded_by_the_site_rule_or_refused() {
    for (shape, usable) in shapes() {
        if usable < 5 {
            assert_eq!(found(&shape), Err(LayoutError::TooSmall { usable }));
            continue;
        }
        let layout = found(&shape).unwrap();
        assert_any_majority_is_three_servers_in_two_sites(&layout);
        let leaders = layout
            .shards
            .values()
            .map(|it| &it.placement)
            .map(|placement| placement.target[0]);
        assert!(
            leaders.eq(everyone(&layout)),
            "in {shape:?}, each server should lead one shard"
        );
    }
}

#[test]
fn the_full_group_is_founded_at_rest_with_each_shard_in_the_nearest_sites_of_which_no_three_are_neighbours()
 {
    let mut layout = found(&[8; 60]).unwrap();

    assert_eq!(
        sites_of(&layout, &layout.shards[&wire::ShardId(29 * 8)].placement),
        [30, 29, 32, 27, 33]
    );
    assert_eq!(settle(&mut layout, &BTreeSet::new()), 0);
}

#[test]
fn a_server_that_is_away_draining_or_removed_is_replaced_whenever_five_others_can_be_used() {
    for (nth, (shape, _)) in shapes().filter(|(_, usable)| *usable >= 5).enumerate() {
        let mut layout = found(&shape).unwrap();
        let leaver = ServerId((nth % layout.members.len()) as u16 + 1);
        let can_be_spared = layout.clone().drain(leaver).is_ok();
        let mut away = BTreeSet::new();
        match nth % 7 {
            0..2 if can_be_spared => layout.drain(leaver).unwrap(),
            0..4 => layout.remove(leaver).unwrap(),
            _ => away.extend([leaver]),
        }

        settle(&mut layout, &away);

        assert_eq!(
            layout.logs_held_by(leaver).count() == 0,
            can_be_spared,
            "server {leaver} of {shape:?}"
        );
    }
}

#[test]
fn nothing_moves_onto_or_off_a_server_that_has_only_just_gone_quiet() {
    let mut layout = found(&[1; 5]).unwrap();
    let newcomer = add(&mut layout, 1);
    let before = layout.clone();

    for quiet in [ServerId(1), newcomer] {
        layout.plan(&Observed {
            present: &everyone(&layout) - &[quiet].into(),
            ..Observed::default()
        });
        assert_eq!(layout, before);
    }
}

#[test]
fn a_new_server_takes_an_even_share_of_its_sites_shards() {
    for home in 1..=7 {
        let mut layout = found(&[2; 7]).unwrap();
        let newcomer = add(&mut layout, home);

        settle(&mut layout, &BTreeSet::new());

        let load = |id| {
            layout
                .shards
                .values()
                .map(|it| &it.placement)
                .filter(|placement| placement.target.contains(&id))
                .count()
        };
        let loads = [ServerId(2 * home - 1), ServerId(2 * home), newcomer].map(load);
        assert!(
            loads.iter().all(|load| load.abs_diff(loads[2]) <= 1),
            "site {home} has {loads:?}"
        );
    }
}

#[test]
fn logs_spread_to_new_sites_but_are_still_led_from_home() {
    let mut layout = found(&[2, 2, 2]).unwrap();
    add(&mut layout, 4);
    add(&mut layout, 100);

    settle(&mut layout, &BTreeSet::new());

    for (log, placement) in layout.placements() {
        let sites = sites_of(&layout, placement);
        assert_eq!(
            (sites[0], BTreeSet::from(sites).len()),
            (placement.home.0, 5),
            "{log} is in {sites:?}"
        );
    }
}

#[test]
fn a_leader_is_replaced_from_home_even_if_other_sites_share_its_location() {
    let mut layout = found(&[2; 6]).unwrap();
    layout
        .sites
        .values_mut()
        .for_each(|site| site.location = [0.0; 2]);
    layout.remove(ServerId(11)).unwrap();

    settle(&mut layout, &BTreeSet::new());

    assert_eq!(
        layout.shards[&wire::ShardId(10)].placement.target[0],
        ServerId(12)
    );
}

#[test]
fn holders_are_let_go_only_when_the_latest_target_has_been_reached() {
    let mut layout = found(&[1; 7]).unwrap();
    for gone in [1, 2] {
        layout.remove(ServerId(gone)).unwrap();
        layout.plan(&all_present(&layout));
    }
    let (placement, at) = (
        layout
            .placement_mut(LogId::Shard(wire::ShardId(0)))
            .unwrap(),
        LogPosition {
            generation: 4,
            term: 1,
            index: 9,
        },
    );

    placement.settle(1, at);
    assert_eq!(placement.holders.len(), 7);
    placement.settle(2, at);
    assert_eq!(
        (&placement.holders, placement.settled_at),
        (&(3..=7).map(ServerId).collect(), at)
    );
}

/// Bug 710.
#[test]
fn a_server_that_is_leaving_is_not_taken_back_as_its_sites_third_voter() {
    use wrenfield_directory::Spread::*;
    for spread in [Wide, Quick, Paired, Nearest] {
        let mut layout = found(&[1, 3, 2]).unwrap();
        layout.spread = spread;
        for (site, zone) in layout.sites.values_mut().zip(["west", "east", "east"]) {
            site.zone = Some(zone.parse().unwrap());
        }
        let holders = everyone(&layout);
        for shard in layout.shards.values_mut() {
            shard.placement.holders = holders.clone();
        }

        layout.plan(&all_present(&layout));

        assert_any_majority_is_three_servers_in_two_sites(&layout);
    }
}

#[test]
fn a_logs_third_holder_is_not_removed_until_it_has_been_repaired() {
    let mut layout = found(&[1; 8]).unwrap();
    let [first, second, third, ..] = layout.control.target;
    [first, second, second]
        .into_iter()
        .for_each(|id| layout.remove(id).unwrap());
    let refusal = Err(LayoutError::WouldLoseData {
        server: third,
        log: LogId::Control,
    });

    assert_eq!(layout.remove(third), refusal);
    layout.plan(&all_present(&layout));
    assert_eq!(layout.remove(third), refusal, "a target is not yet a copy");
    settle(&mut layout, &BTreeSet::new());
    assert_eq!(layout.remove(third), Ok(()));
}

#[test]
fn an_unsafe_recovery_is_counted_once_and_must_leave_a_replica() {
    let (mut layout, mut elsewhere) = (found(&[2, 2, 2]).unwrap(), found(&[2, 2, 2]).unwrap());
    let lost = BTreeSet::from_iter(layout.control.target.into_iter().take(3));
    assert_eq!(
        layout.unsafe_recovery(&layout.control.holders.clone()),
        Err(LayoutError::NothingLeft(LogId::Control))
    );
    assert_eq!(layout, elsewhere);

    (0..2).for_each(|_| layout.unsafe_recovery(&lost).unwrap());
    assert_eq!(
        (
            layout.unsafe_recoveries.count,
            layout.lost_holders(LogId::Control)
        ),
        (1, Some(lost.clone()))
    );

    elsewhere.removed = lost;
    assert!(!elsewhere.knows_removals_of(&layout));
}

#[test]
fn a_change_that_is_refused_or_repeated_changes_nothing() {
    let mut layout = found(&[2, 2, 2, 1]).unwrap();
    layout.remove(ServerId(7)).unwrap();
    layout.drain(ServerId(1)).unwrap();
    let before = layout.clone();

    assert_eq!(layout.drain(ServerId(1)), Ok(()));
    assert_eq!(layout.add(ServerId(2), member(1), None), Ok(()));
    assert_eq!(
        layout.add(ServerId(1), member(1), None),
        Ok(()),
        "a drain overtook the repeat"
    );
    assert_eq!(
        layout.drain(ServerId(3)),
        Err(LayoutError::TooSmall { usable: 4 })
    );
    assert_eq!(
        layout.drain(ServerId(9)),
        Err(LayoutError::UnknownServer(ServerId(9)))
    );
    assert_eq!(
        layout.remove(ServerId(9)),
        Err(LayoutError::UnknownServer(ServerId(9)))
    );
    assert_eq!(
        layout.add(ServerId(8), member(5), None),
        Err(LayoutError::UnknownSite(SiteId(5)))
    );
    assert_eq!(
        layout.add(ServerId(2), member(5), Some(site(5))),
        Err(LayoutError::IdTaken(ServerId(2)))
    );
    assert_eq!(
        layout.add(ServerId(7), member(4), None),
        Err(LayoutError::IdTaken(ServerId(7)))
    );
    assert_eq!(layout, before);
}

const GIB: u64 = 1 << 30;

/// Every shard takes 100 GiB of each of its holders' disks, whose sizes `total_gib` gives.
fn disks(layout: &Layout, total_gib: impl Fn(ServerId) -> u64) -> BTreeMap<ServerId, DiskUsage> {
    let usage = |id| {
        let shards = layout.logs_held_by(id).filter(|log| *log != LogId::Control);
        let replica_bytes = BTreeMap::from_iter(shards.map(|log| (log, 100 * GIB)));
        let empty = DiskSpace {
            total_bytes: total_gib(id) * GIB,
            free_bytes: total_gib(id) * GIB,
        };
        (
            id,
            DiskUsage {
                space: empty.after(replica_bytes.values().sum()),
                seconds_left: None,
                replica_bytes,
            },
        )
    };
    everyone(layout).into_iter().map(usage).collect()
}

fn shards_aimed_at(layout: &Layout, id: ServerId) -> usize {
    layout
        .shards
        .values()
        .map(|it| &it.placement)
        .filter(|placement| placement.target.contains(&id))
        .count()
}

#[test]
fn a_repair_gives_a_server_only_as_many_replicas_as_fit_counting_those_on_their_way() {
    let mut layout = found(&[1; 5]).unwrap();
    let small = add(&mut layout, 1);
    layout.remove(ServerId(1)).unwrap();
    let disks = disks(&layout, |id| if id == small { 250 } else { 1000 });

    for _ in 0..3 {
        layout.plan(&Observed {
            disks: disks.clone(),
            ..all_present(&layout)
        });
        assert_eq!(shards_aimed_at(&layout, small), 2);
    }
}

#[test]
fn replicas_leave_a_crowded_disk_one_at_a_time_and_do_not_come_back() {
    let mut layout = found(&[2; 5]).unwrap();
    let crowded = ServerId(3);
    for _ in 0..10 {
        let disks = disks(&layout, |id| if id == crowded { 530 } else { 1000 });
        layout.plan(&Observed {
            disks: disks.clone(),
            ..all_present(&layout)
        });
        assert_any_majority_is_three_servers_in_two_sites(&layout);
        assert_eq!(shards_aimed_at(&layout, crowded), 4);
        layout
            .shards
            .values_mut()
            .map(|it| &mut it.placement)
            .for_each(|placement| placement.settle(placement.revision, LogPosition::default()));
    }
}

#[test]
fn every_shard_leaves_its_low_disks_at_once_for_any_that_have_room() {
    let mut layout = found(&[1; 5]).unwrap();
    let added = [1, 2, 3].map(|site| add(&mut layout, site));
    let usage = |id| DiskUsage {
        space: DiskSpace {
            total_bytes: 250 * GIB,
            // Too little for a move that could wait.
            free_bytes: if added.contains(&id) {
                30 * GIB
            } else {
                3 * GIB / 4
            },
        },
        ..DiskUsage::default()
    };
    layout.plan(&Observed {
        disks: BTreeMap::from_iter(everyone(&layout).into_iter().map(|id| (id, usage(id)))),
        ..all_present(&layout)
    });
    assert_any_majority_is_three_servers_in_two_sites(&layout);
    assert_eq!(added.map(|id| shards_aimed_at(&layout, id)), [5; 3]);
}

#[test]
fn a_newcomer_that_fills_up_gives_its_place_back_and_does_not_hold_up_the_others() {
    let mut layout = found(&[1; 5]).unwrap();
    let [large, small] = [1, 2].map(|site| add(&mut layout, site));
    let plan_with = |layout: &mut Layout, free_on_small| {
        let usage = |id| DiskUsage {
            space: DiskSpace {
                total_bytes: 250 * GIB,
                free_bytes: match id {
                    _ if id == large => 200 * GIB,
                    _ if id == small => free_on_small,
                    _ => 3 * GIB / 4,
                },
            },
            ..DiskUsage::default()
        };
        layout.plan(&Observed {
            disks: BTreeMap::from_iter(everyone(layout).into_iter().map(|id| (id, usage(id)))),
            ..all_present(layout)
        });
        assert_any_majority_is_three_servers_in_two_sites(layout);
        [large, small].map(|id| shards_aimed_at(layout, id))
    };
    assert_eq!(plan_with(&mut layout, 2 * GIB), [5, 5]);
    assert_eq!(plan_with(&mut layout, GIB / 4), [5, 0]);

    let at_rest = layout.clone();
    plan_with(&mut layout, GIB / 4);
    assert_eq!(layout, at_rest);
}

#[test]
fn a_new_site_gets_a_root_though_every_disk_is_over_nine_tenths_full() {
    let mut layout = found(&[2, 2, 2]).unwrap();
    let usage = DiskUsage {
        space: DiskSpace {
            total_bytes: 250 << 30,
            free_bytes: 21 << 30,
        },
        ..DiskUsage::default()
    };
    let observed = Observed {
        present: everyone(&layout),
        disks: everyone(&layout)
            .into_iter()
            .map(|id| (id, usage.clone()))
            .collect(),
        ..Observed::default()
    };
    assert_eq!(
        layout.add_root(SiteId(1), &Default::default(), &observed),
        Ok(())
    );
}

#[test]
fn a_removal_and_a_yes_to_wipe_cannot_overtake_each_other_to_a_logs_third_disk() {
    let mut layout = found(&[1; 8]).unwrap();
    let [first, second, wiped, ..] = layout.control.target;
    let request = wrenfield_directory::Reserve {
        id: 1,
        servers: vec![wiped],
        hold_s: 300,
        is_for_a_wipe: true,
        revision: 0,
    };
    layout.remove(first).unwrap();
    let mut removed_sooner = layout.clone();

    layout.reserve(&request, keys::GroupTime(0)).unwrap();
    assert!(layout.remove(second).is_err());

    removed_sooner.remove(second).unwrap();
    assert!(
        removed_sooner
            .reserve(&request, keys::GroupTime(0))
            .is_err()
    );
}

//! Splits and moves under load. A [`Group`] plays the shards: it gives the planner samples, and does what it is told.

mod gathering;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use wire::{Prefix, ShardId};
use wrenfield_directory::{
    Autosplit, DiskSpace, DiskUsage, LEADER_WEIGHT, Layout, LoadHistory, LoadSample, LogId,
    LogPosition, Observed, ServerId, SiteId,
};

use crate::{
    GIB, add, all_present, assert_any_majority_is_three_servers_in_two_sites, everyone, found,
    settle, shards_aimed_at,
};

const MINUTE: u32 = 60;

struct Group {
    layout: Layout,
    autosplit: Autosplit,
    history: LoadHistory,
    now: Duration,
    /// Reports a second, spread evenly over each prefix's sessions.
    rates: BTreeMap<Prefix, f64>,
    /// From one more vehicle in prefix 0, whose id ends in zeros.
    hot_vehicle: f64,
    /// Takes as many reports as the whole of `usual`, from both halves alike. Its children take none of them.
    hot_spot: Option<ShardId>,
    /// Where a prefix's vehicles are, if not at its root's home.
    sites: BTreeMap<Prefix, Vec<SiteId>>,
    sessions_a_prefix: u32,
    /// These are offered more than they save.
    behind: BTreeSet<ShardId>,
    down: BTreeSet<ServerId>,
    disks: BTreeMap<ServerId, DiskUsage>,
    drops_splits: bool,
    splits: usize,
    moves: usize,
}

impl Group {
    /// Each site's reports are shared among its roots.
    fn new(shape: &[u16], site_rates: &[f64]) -> Self {
        let layout = found(shape).unwrap();
        let rate = |root: ShardId| {
            let site = usize::from(layout.shards[&root].placement.home.0) - 1;
            (root.prefix(), site_rates[site] / f64::from(shape[site]))
        };
        Self {
            rates: layout.roots().map(rate).collect(),
            layout,
            autosplit: Autosplit {
                enabled: true,
                ..Autosplit::default()
            },
            history: LoadHistory::default(),
            now: Duration::ZERO,
            hot_vehicle: 0.0,
            hot_spot: None,
            sites: BTreeMap::new(),
            sessions_a_prefix: 0,
            behind: BTreeSet::new(),
            down: BTreeSet::new(),
            disks: BTreeMap::new(),
            drops_splits: false,
            splits: 0,
            moves: 0,
        }
    }

    fn grow(&mut self, shape: &[usize]) {
        for (site, &servers) in (1..).zip(shape) {
            let here = self.layout.servers().filter(|(_, it)| it.site.0 == site);
            (here.count()..servers).for_each(|_| _ = add(&mut self.layout, site));
        }
    }

    fn halves(&self, id: ShardId) -> [f64; 2] {
        let bucket = self.layout.shards[&id].bucket;
        let half = self.rates[&bucket.prefix] / f64::from(2 << bucket.depth);
        let half = half
            + if self.hot_spot == Some(id) {
                200e3
            } else {
                0.0
            };
        let has_it = bucket.prefix == Prefix(0) && bucket.low_bits == 0;
        [half + if has_it { self.hot_vehicle } else { 0.0 }, half]
    }

    fn sample(&self, id: ShardId) -> LoadSample {
        // Each shard's rate wanders by a tenth, in a time of its own.
        let noise = 1.0 + 0.05 * (self.now.as_secs_f64() / 40.0 + id.0 as f64).sin();
        let home_of = |id| self.layout.shards[&id].placement.home;
        let sites = self.sites.get(&id.prefix()).cloned();
        let sites = sites.unwrap_or_else(|| vec![home_of(id.prefix().root())]);
        LoadSample {
            needs_room_for_mail: false,
            reports_per_min: self.halves(id).map(|it| (60.0 * it * noise) as u32),
            is_behind: [self.behind.contains(&id); 2],
            has_left_home: !sites.contains(&home_of(id)),
            sites,
            sessions: self.sessions_a_prefix >> self.layout.shards[&id].bucket.depth,
        }
    }

    /// Returns how many splits were begun, and how many moves.
    fn run(&mut self, seconds: u32) -> (usize, usize) {
        let (until, before) = (
            self.now + Duration::from_secs(seconds.into()),
            (self.splits, self.moves),
        );
        while self.now < until {
            self.now += self.autosplit.sample_interval();
            for id in Vec::from_iter(self.layout.open_shards()) {
                let target = self.layout.shards[&id].placement.target;
                if target.iter().filter(|id| self.down.contains(id)).count() < 3 {
                    self.history.hear(id, &self.sample(id), self.now);
                }
            }
            self.history.tick(&self.layout, self.autosplit, self.now);
            self.layout.plan(&Observed {
                present: &everyone(&self.layout) - &self.down,
                loads: self.history.loads(self.autosplit, self.now),
                autosplit: self.autosplit,
                disks: self.disks.clone(),
                turn: self.now.div_duration_f64(self.autosplit.sample_interval()) as usize,
                ..Observed::default()
            });
            self.history.tick(&self.layout, self.autosplit, self.now);
            self.carry_out();
        }
        assert_any_majority_is_three_servers_in_two_sites(&self.layout);
        (self.splits - before.0, self.moves - before.1)
    }

    fn carry_out(&mut self) {
        for (parent, children) in Vec::from_iter(self.layout.pending_children()) {
            self.splits += 1;
            if self.drops_splits {
                self.layout.drop_children(parent);
                continue;
            }
            children
                .iter()
                .for_each(|&it| self.layout.make_ready(it, 1));
            children.iter().for_each(|&it| self.layout.note_open(it));
        }
        let placements = self.layout.shards.values_mut().map(|it| &mut it.placement);
        for placement in placements.chain([&mut self.layout.control]) {
            self.moves += usize::from(placement.is_moving());
            placement.settle(placement.revision, LogPosition::default());
        }
    }

    fn busiest_over_mean(&self) -> f64 {
        let mut work = BTreeMap::<_, f64>::new();
        for id in self.layout.open_shards() {
            let rate: f64 = self.halves(id).iter().sum();
            let [leader, followers @ ..] = self.layout.shards[&id].placement.target;
            *work.entry(leader).or_default() += rate * LEADER_WEIGHT as f64;
            for follower in followers {
                *work.entry(follower).or_default() += rate;
            }
        }
        let mean = work.values().sum::<f64>() / everyone(&self.layout).len() as f64;
        work.into_values().fold(0.0, f64::max) / mean
    }

    fn homes_under(&self, prefix: Prefix) -> BTreeSet<u16> {
        let open = self.layout.open_shards().filter(|id| id.prefix() == prefix);
        open.map(|id| self.layout.shards[&id].placement.home.0)
            .collect()
    }
}

/// The load of `workloads/fleet.toml`.
fn usual() -> Group {
    Group::new(&[3; 5], &[160e3, 100e3, 68e3, 44e3, 28e3])
}

#[test]
fn a_group_that_was_founded_at_its_size_is_left_alone_however_uneven_its_sites() {
    assert_eq!(usual().run(60 * MINUTE), (0, 0));
    let mut one_hot_site = Group::new(&[1; 5], &[400e3, 0.0, 0.0, 0.0, 0.0]);
    assert_eq!(one_hot_site.run(60 * MINUTE), (0, 0));
}

#[test]
fn five_servers_grow_to_twenty_and_then_rest_even_under_a_new_control_leader() {
    let mut group = Group::new(&[1; 5], &[60e3, 22e3, 22e3, 22e3, 22e3]);
    group.run(2 * MINUTE);
    group.grow(&[8, 3, 3, 3, 3]);
    let (splits, moves) = group.run(2 * MINUTE);
    let ratio = group.busiest_over_mean();
    println!("{splits} splits, {moves} moves, {ratio:.2}");
    assert!(ratio < 1.5 && splits <= 11 && moves <= 20);

    assert_eq!(group.run(60 * MINUTE), (0, 0));
    group.history = LoadHistory::default();
    assert_eq!(group.run(10 * MINUTE), (0, 0));
}

#[test]
fn five_servers_grow_to_a_thousand_in_the_sites_that_their_vehicles_reach() {
    let mut group = Group::new(&[1; 5], &[800e3, 400e3, 400e3, 200e3, 200e3]);
    group.grow(&[40; 25]);
    let reaches = [
        &[1, 6, 7, 8, 9, 10, 11, 12][..],
        &[2, 13, 14, 15, 16],
        &[3, 17, 18, 19, 20],
        &[4, 21, 22, 23],
        &[5, 24, 25],
    ];
    for (prefix, sites) in (0..).map(Prefix).zip(reaches) {
        group
            .sites
            .insert(prefix, sites.iter().copied().map(SiteId).collect());
    }
    let (splits, moves) = group.run(30 * MINUTE);
    let ratio = group.busiest_over_mean();
    println!("{splits} splits, {moves} moves, {ratio:.2}");
    assert!(ratio < 1.7 && splits < 1500);
    assert_eq!(group.run(5 * MINUTE), (0, 0));
}

#[test]
fn an_idle_group_that_grows_from_six_servers_to_thirty_gives_each_an_open_shard() {
    for shape in [&[10; 3][..], &[6; 5], &[20, 5, 5]] {
        let mut group = Group::new(&[2; 3], &[0.0; 3]);
        group.grow(shape);
        let (splits, _) = group.run(10 * MINUTE);
        let open = group.layout.open_shards();
        let holders = open.flat_map(|id| group.layout.shards[&id].placement.target);
        assert_eq!(BTreeSet::from_iter(holders).len(), 30, "{shape:?}");
        assert!(splits <= 10, "{shape:?} took {splits} splits");
        assert_eq!(group.run(10 * MINUTE), (0, 0));
    }
}

#[test]
fn a_shard_that_stays_hot_splits_but_not_for_a_surge_or_if_the_operator_says_no() {
    let heat = |group: &mut Group, times: f64| *group.rates.get_mut(&Prefix(0)).unwrap() *= times;
    let mut group = usual();
    for _ in 0..5 {
        group.run(2 * MINUTE);
        heat(&mut group, 8.0);
        assert_eq!(group.run(50), (0, 0));
        heat(&mut group, 1.0 / 8.0);
    }
    heat(&mut group, 8.0);
    group.autosplit.enabled = false;
    assert_eq!(group.run(10 * MINUTE).0, 0);
    group.autosplit.enabled = true;
    assert_eq!(group.run(10 * MINUTE).0, 1);
}

#[test]
fn a_group_at_rest_splits_no_shard_that_is_only_just_hot() {
    let splits = |times: f64, is_at_rest| {
        let mut group = usual();
        group.run(3 * MINUTE);
        let (hot, mut loads) = (
            Prefix(0).root(),
            group.history.loads(group.autosplit, group.now),
        );
        for (id, load) in &mut loads {
            let rate = (1e6 * if *id == hot { times } else { 1.0 }) as u64;
            (load.rate.least, load.rate.most, load.lesser_half) = (rate, rate, rate / 2);
            load.is_at_rest = is_at_rest;
        }
        group.layout.plan(&Observed {
            present: everyone(&group.layout),
            loads,
            autosplit: group.autosplit,
            ..Observed::default()
        });
        group.layout.shards[&hot].children.is_some()
    };
    // Among its site's three shards, these are 1.85 and 2 times a server's share.
    assert!(splits(3.2, false));
    assert!(!splits(3.2, true));
    assert!(splits(4.0, true));
}

#[test]
fn a_group_at_rest_moves_nothing_off_a_server_that_only_just_stands_out() {
    let mut group = usual();
    group.run(3 * MINUTE);
    let moves = |percent: u64, is_at_rest| {
        let mut loads = group.history.loads(group.autosplit, group.now);
        for (id, load) in &mut loads {
            let is_hot = *id == Prefix(0).root();
            let rate = 10_000 * if is_hot { percent } else { 100 };
            (load.rate.least, load.rate.most) = (rate, rate);
            (load.is_at_rest, load.may_split) = (is_at_rest, false);
        }
        let mut layout = group.layout.clone();
        layout.plan(&Observed {
            present: everyone(&layout),
            loads,
            autosplit: group.autosplit,
            ..Observed::default()
        });
        layout.shards.values().any(|it| it.placement.is_moving())
    };
    let least = (100..400).find(|it| moves(*it, false)).unwrap();
    assert!(least > 100);
    assert!(!moves(least, true), "there is no margin at rest");
    assert!(moves(2 * least, true));
}

#[test]
fn one_hot_vehicle_splits_nothing_and_its_leader_is_relieved_of_other_work() {
    let mut group = Group::new(&[3; 5], &[9e3; 5]);
    group.hot_vehicle = 50e3;
    assert_eq!(group.run(60 * MINUTE).0, 0);
    assert_eq!(shards_aimed_at(&group.layout, ServerId(1)), 1);
}

#[test]
fn a_lopsided_shard_splits_if_its_lesser_half_is_worth_shedding() {
    let mut group = Group::new(&[1; 5], &[20e3, 0.0, 0.0, 0.0, 0.0]);
    group.hot_vehicle = 30e3;
    group.grow(&[4]);
    assert!(group.run(10 * MINUTE).0 > 0);
}

#[test]
fn a_load_can_be_divided_if_most_of_its_samples_have_both_halves() {
    let lesser_half = |one_sided: u32| {
        let (mut group, shard) = (usual(), Prefix(0).root());
        for nth in 0..13 {
            let sample = LoadSample {
                reports_per_min: if nth < one_sided {
                    [2000, 0]
                } else {
                    [1000; 2]
                },
                ..LoadSample::default()
            };
            group.now += group.autosplit.sample_interval();
            group.history.hear(shard, &sample, group.now);
            group
                .history
                .tick(&group.layout, group.autosplit, group.now);
        }
        group.history.loads(group.autosplit, group.now)[&shard].lesser_half
    };
    assert_eq!([2, 10].map(lesser_half), [1000, 0]);
}

#[test]
fn a_dip_is_no_lull_while_a_shards_vehicles_are_falling_behind() {
    let load = |is_behind, dips: u32| {
        let (mut group, shard) = (usual(), Prefix(0).root());
        for nth in (0..13).rev() {
            let sample = LoadSample {
                reports_per_min: if nth < dips { [100, 0] } else { [1000; 2] },
                is_behind: [is_behind, is_behind && nth >= dips],
                ..LoadSample::default()
            };
            group.now += group.autosplit.sample_interval();
            group.history.hear(shard, &sample, group.now);
            group
                .history
                .tick(&group.layout, group.autosplit, group.now);
        }
        let load = &group.history.loads(group.autosplit, group.now)[&shard];
        (load.rate.least, load.lesser_half)
    };
    assert_eq!(load(true, 2), (2000, 1000));
    assert_eq!(load(false, 2), (100, 0));
    assert_eq!(load(true, 10), (100, 0));
}

#[test]
fn a_load_can_be_divided_although_an_overload_mostly_shuts_out_one_half() {
    let lesser_half = |is_behind, two_sided: u32| {
        let (mut group, shard) = (usual(), Prefix(0).root());
        for nth in (0..13).rev() {
            let sample = LoadSample {
                reports_per_min: if nth < two_sided {
                    [1900, 100]
                } else {
                    [2000, 0]
                },
                is_behind: [true, is_behind && nth < two_sided],
                ..LoadSample::default()
            };
            group.now += group.autosplit.sample_interval();
            group.history.hear(shard, &sample, group.now);
            group
                .history
                .tick(&group.layout, group.autosplit, group.now);
        }
        group.history.loads(group.autosplit, group.now)[&shard].lesser_half
    };
    assert_eq!(lesser_half(true, 4), 1000);
    // One hot vehicle that is behind, with others that are not, or only for a moment.
    assert_eq!(lesser_half(false, 13), 100);
    assert_eq!(lesser_half(true, 3), 0);
}

#[test]
fn a_hot_spot_that_never_stops_moving_cannot_split_shards_for_ever() {
    // It goes round all the shards, or follows one line of children down.
    for goes_deeper in [false, true] {
        let mut group = usual();
        let mut chase = |times| {
            let splits = (0..times).map(|_| {
                let mut open = Vec::from_iter(group.layout.open_shards());
                open.sort_by_key(|id| group.layout.shards[id].bucket.depth);
                group.hot_spot = if goes_deeper {
                    open.last()
                } else {
                    open.first()
                }
                .copied();
                group.run(3 * MINUTE).0
            });
            splits.sum::<usize>()
        };
        let splits = chase(100);
        assert!((20..=45).contains(&splits), "{splits} splits");
        assert_eq!(chase(20), 0);
    }
}

#[test]
fn a_whole_fleet_that_reports_twice_as_often_splits_and_moves_nothing() {
    let mut group = usual();
    for times in [1.0, 2.0, 0.5] {
        group.rates.values_mut().for_each(|rate| *rate *= times);
        assert_eq!(group.run(30 * MINUTE), (0, 0));
    }
}

#[test]
fn servers_that_are_down_split_nothing() {
    // One server, a whole site, and so many that a third of the shards take no reports.
    for down in [&[1][..], &[1, 2, 3], &[4, 5, 6, 7, 8, 9], &[2, 3, 5, 8]] {
        let mut group = usual();
        group.run(2 * MINUTE);
        group.down = down.iter().copied().map(ServerId).collect();
        assert_eq!(group.run(10 * MINUTE), (0, 0), "{down:?}");
        group.down.clear();
        assert_eq!(group.run(10 * MINUTE), (0, 0), "{down:?}");
    }
}

#[test]
fn a_split_waits_for_its_replicas_and_for_room_and_backs_off_if_it_is_dropped() {
    let mut group = Group::new(&[1; 5], &[60e3, 0.0, 0.0, 0.0, 0.0]);
    group.grow(&[2]);
    group.down.insert(ServerId(5));
    assert_eq!(group.run(10 * MINUTE).0, 0);

    group.down.clear();
    let space = DiskSpace {
        total_bytes: 100 * GIB,
        free_bytes: 5 * GIB,
    };
    for id in [4, 5].map(ServerId) {
        group.disks.insert(
            id,
            DiskUsage {
                space,
                ..DiskUsage::default()
            },
        );
    }
    assert_eq!(group.run(10 * MINUTE).0, 0);

    (group.disks, group.drops_splits) = (BTreeMap::new(), true);
    assert_eq!(group.run(60 * MINUTE).0, 6);
}

#[test]
fn shards_follow_vehicles_that_have_gone_for_good_and_their_root_stays() {
    let mut group = Group::new(&[1; 12], &[9e3; 12]);
    let mut go_to = |site, minutes| {
        group.sites.insert(Prefix(0), vec![SiteId(site)]);
        let (splits, _) = group.run(minutes * MINUTE);
        (splits, group.homes_under(Prefix(0)))
    };
    assert_eq!(go_to(12, 8), (0, [1].into()));
    assert_eq!(go_to(1, 1), (0, [1].into()));
    assert_eq!(go_to(12, 15), (1, [12].into()));
    assert_eq!(go_to(6, 15), (0, [6].into()));
    assert_eq!(group.layout.roots_near(SiteId(1)), [Prefix(0).root()]);
    for id in group.layout.open_shards().filter(|id| !id.is_root()) {
        let mut target = group.layout.shards[&id].placement.target.map(|id| id.0);
        target[1..].sort_unstable();
        assert_eq!(target, [6, 3, 5, 8, 9]);
    }
}

#[test]
fn a_closed_shard_weighs_nothing_and_is_repaired_onto_the_emptiest_disk() {
    let mut group = Group::new(&[1; 5], &[60e3, 0.0, 0.0, 0.0, 0.0]);
    group.grow(&[4]);
    group.run(10 * MINUTE);
    let root = |group: &Group| group.layout.shards[&Prefix(0).root()].clone();
    let leader = root(&group).placement.target[0];
    assert!(root(&group).children.is_some());

    for roomy in [1, 6, 7, 8]
        .map(ServerId)
        .into_iter()
        .filter(|id| *id != leader)
    {
        let (mut layout, mut observed) = (group.layout.clone(), all_present(&group.layout));
        layout.remove(leader).unwrap();
        for &id in &observed.present {
            let space = DiskSpace {
                total_bytes: 100 * GIB,
                free_bytes: if id == roomy { 90 * GIB } else { 50 * GIB },
            };
            observed.disks.insert(
                id,
                DiskUsage {
                    space,
                    ..DiskUsage::default()
                },
            );
        }
        layout.plan(&observed);
        assert_eq!(layout.shards[&Prefix(0).root()].placement.target[0], roomy);
    }
}

#[test]
fn a_server_that_returns_while_it_is_being_replaced_is_never_deleted_and_copied_to_again() {
    for shape in [&[1; 7][..], &[2; 5], &[3; 5], &[2; 3], &[3, 2, 1, 1]] {
        for back in everyone(&found(shape).unwrap()) {
            let mut layout = found(shape).unwrap();
            settle(&mut layout, &BTreeSet::new());
            let held = |it: &Layout| BTreeSet::<LogId>::from_iter(it.logs_held_by(back));
            let before = held(&layout);
            layout.plan(&Observed {
                present: &everyone(&layout) - &[back].into(),
                away: [back].into(),
                ..Observed::default()
            });

            // It plans each second, and the copies take far longer.
            (0..3).for_each(|_| layout.plan(&all_present(&layout)));
            let kept = layout
                .placements()
                .filter(|(_, it)| it.target.contains(&back));
            let kept = BTreeSet::from_iter(kept.map(|(log, _)| log));
            settle(&mut layout, &BTreeSet::new());

            let copied_back = &(&held(&layout) & &before) - &kept;
            assert_eq!(copied_back, [].into(), "server {back} of {shape:?}");
        }
    }
}

#[test]
fn a_shard_splits_until_each_part_has_few_enough_sessions_however_quiet_they_are() {
    let mut group = Group::new(&[1; 5], &[0.0; 5]);
    group.sessions_a_prefix = 1_400_000;
    assert_eq!(group.run(10 * MINUTE).0, 0);
    group.sessions_a_prefix = 4_000_000;
    assert_eq!(group.run(20 * MINUTE).0, 5 * 3);
}

#[test]
fn a_short_outage_hardly_puts_off_a_new_home_and_vehicles_that_come_and_go_get_none() {
    let home_after = |visits: &[(u16, u32)]| {
        let mut group = Group::new(&[1; 12], &[9e3; 12]);
        for &(site, seconds) in visits {
            group.sites.insert(Prefix(0), vec![SiteId(site)]);
            group.run(seconds);
        }
        group.homes_under(Prefix(0))
    };
    assert_eq!(
        home_after(&[(12, 5 * MINUTE), (11, 15), (12, 6 * MINUTE)]),
        [12].into()
    );
    assert_eq!(
        home_after(&[(12, 5 * MINUTE), (1, 3 * MINUTE)].repeat(20)),
        [1].into()
    );
}

#[test]
fn a_shard_that_is_offered_more_than_it_saves_splits_unless_its_whole_site_is_behind() {
    let splits = |behind: u64| {
        let mut group = usual();
        *group.rates.get_mut(&Prefix(0)).unwrap() *= 1.3;
        group.behind = (0..behind).map(ShardId).collect();
        group.run(10 * MINUTE).0
    };
    assert_eq!([0, 1, 3].map(splits), [0, 1, 0]);
}

/// Bug 1561. None of four shards on six servers is hot, however much they are all offered.
#[test]
fn shards_that_are_all_behind_split_while_a_server_of_their_site_leads_none() {
    let mut group = Group::new(&[4; 5], &[40e3; 5]);
    group.grow(&[6]);
    assert_eq!(group.run(10 * MINUTE).0, 0);

    (0..4).for_each(|it| *group.rates.get_mut(&Prefix(it)).unwrap() *= 3.0);
    let is_here = |id: &ShardId| id.prefix() < Prefix(4);
    for _ in 0..30 {
        group.behind = group.layout.open_shards().filter(is_here).collect();
        group.run(MINUTE);
    }

    let shards = group.layout.open_shards().filter(is_here).count();
    assert!((6..=12).contains(&shards), "{shards} shards");
    assert_eq!(group.run(30 * MINUTE).0, 0);
}

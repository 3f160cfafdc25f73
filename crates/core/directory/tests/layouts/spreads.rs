//! Which sites a log's voters are in: zones, neighbours and the spreads.

use std::collections::{BTreeMap, BTreeSet};

use wrenfield_directory::{
    Layout, LayoutError, LogId, PlacementChange, ServerId, Site, SiteId, Spread, Zone,
};

use crate::{all_present, everyone, found, member, settle, shards_aimed_at, site, sites_of};

pub fn found_on(
    sites: impl IntoIterator<Item = Site>,
    servers_a_site: u16,
    spread: Spread,
) -> Layout {
    let sites = BTreeMap::from_iter((1..).map(SiteId).zip(sites));
    let members = sites
        .keys()
        .flat_map(|it| (0..servers_a_site).map(|_| member(it.0)));
    let members = (1..).map(ServerId).zip(members).collect();
    Layout::found_with(sites, members, spread).unwrap()
}

/// A letter for each site of a row, which names its zone.
fn zones(letters: &str) -> BTreeMap<SiteId, Option<Zone>> {
    let zones = letters.chars().map(|it| it.to_string().parse().ok());
    (1..).map(SiteId).zip(zones).collect()
}

fn zoned(letters: &str) -> impl Iterator<Item = Site> {
    zones(letters)
        .into_iter()
        .map(|(id, zone)| Site { zone, ..site(id.0) })
}

/// Scattered over a square, as `seed` has it.
fn scattered(count: u16, seed: u64) -> impl Iterator<Item = Site> {
    let mut state = seed;
    let mut draw = move || {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (state >> 54) as f64
    };
    (1..=count).map(move |id| Site::new(id.to_string(), [draw(), draw()]))
}

/// Counted without `Layout::survival`.
fn stopped(layout: &Layout, is_lost: impl Fn(u16) -> bool) -> BTreeSet<LogId> {
    let has_three = |sites: [u16; 5]| sites.into_iter().filter(|it| is_lost(*it)).count() >= 3;
    let stopped = layout
        .placements()
        .filter(|(_, it)| has_three(sites_of(layout, it)));
    stopped.map(|(log, _)| log).collect()
}

#[track_caller]
fn assert_survives_any_zone(layout: &Layout) {
    for zone in layout.sites.values().map(|it| &it.zone) {
        let stopped = stopped(layout, |it| layout.sites[&SiteId(it)].zone == *zone);
        assert_eq!(stopped, [].into(), "{zone:?} under {}", layout.spread);
    }
}

#[track_caller]
fn assert_is_led_from_home(layout: &Layout) {
    for (log, placement) in layout.placements() {
        assert_eq!(sites_of(layout, placement)[0], placement.home.0, "{log}");
    }
}

const ZONINGS: [&str; 6] = [
    "abc",
    "aabbc",
    "aaaaabc",
    "aaabbbcccc",
    "abcabcabcd",
    "aaaaaaaaaaaabbbbbbbbbbbbcccc",
];

#[test]
fn of_three_zones_or_more_none_has_a_majority_whether_they_are_named_at_first_or_later() {
    for (letters, spread) in ZONINGS
        .into_iter()
        .flat_map(|it| Spread::ALL.map(|spread| (it, spread)))
    {
        let mut founded = found_on(zoned(letters), 2, spread);
        assert_eq!(settle(&mut founded, &[].into()), 0, "{letters} {spread}");
        let mut later = found_on((1..=letters.len() as u16).map(site), 2, Spread::Nearest);
        let change = PlacementChange {
            spread: Some(spread),
            gather: None,
            zones: zones(letters),
        };
        later.change_placement(&change).unwrap();
        settle(&mut later, &[].into());
        for layout in [founded, later] {
            assert_survives_any_zone(&layout);
            assert_is_led_from_home(&layout);
        }
    }
}

#[test]
fn a_repair_and_a_split_keep_every_zone_from_a_majority() {
    let founded = found_on(zoned("aaabbbcccc"), 1, Spread::default());
    for gone in everyone(&founded) {
        let mut layout = founded.clone();
        layout.remove(gone).unwrap();
        layout.plan(&all_present(&layout));
        assert_eq!(shards_aimed_at(&layout, gone), 0);
        for root in founded.roots() {
            layout.split(root, &all_present(&layout)).unwrap();
        }
        assert_survives_any_zone(&layout);
    }
}

#[test]
fn a_zone_that_stays_dark_is_replaced_and_takes_its_place_again_when_it_returns() {
    let mut layout = found_on(zoned("aaabbbcccc"), 1, Spread::default());
    let dark = BTreeSet::from([4, 5, 6].map(ServerId));
    settle(&mut layout, &dark);
    assert!(layout.holders().is_disjoint(&dark));
    settle(&mut layout, &[].into());
    assert_survives_any_zone(&layout);
}

#[test]
fn of_two_zones_each_stops_only_its_own_logs() {
    let layout = found_on(zoned("aaaabbbbbb"), 2, Spread::default());
    let at_home = layout.placements().filter(|(_, it)| it.home.0 <= 4);
    assert_eq!(
        stopped(&layout, |it| it <= 4),
        at_home.map(|it| it.0).collect()
    );
}

#[test]
fn a_row_of_seven_sites_or_more_survives_any_two_and_any_three_neighbours() {
    for sites in (7..=14).chain([60]) {
        let layout = found(&vec![2; sites.into()]).unwrap();
        for first in 1..=sites - 2_u16 {
            assert_eq!(
                stopped(&layout, |it| (first..first + 3).contains(&it)),
                [].into()
            );
        }
        assert!(
            layout
                .placements()
                .all(|(_, it)| BTreeSet::from(sites_of(&layout, it)).len() == 5)
        );
        assert_eq!(layout.survival(), Default::default());
        assert_is_led_from_home(&layout);
    }
}

#[test]
fn where_three_neighbours_must_or_may_stop_some_logs_they_stop_none_whose_home_is_up() {
    for (sites, spread) in [(6, Spread::Wide), (10, Spread::Quick), (10, Spread::Paired)] {
        let layout = found_on((1..=sites).map(site), 2, spread);
        let mut said = layout.survival().three_neighbours;
        assert!(!said.is_empty());
        for lost in (1..=sites - 2).map(|first| first..first + 3) {
            let stopped = stopped(&layout, |it| lost.contains(&it));
            let home = |log: &LogId| layout.placement(*log).unwrap().home.0;
            assert!(
                stopped.iter().all(|it| lost.contains(&home(it))),
                "{spread} {lost:?}"
            );
            assert_eq!(
                said.remove(&lost.map(SiteId).collect()).unwrap_or_default(),
                stopped
            );
        }
        assert_eq!(said, [].into());
    }
}

#[test]
fn on_a_map_no_log_is_stopped_by_a_site_and_its_two_nearest() {
    for seed in 1..=40 {
        let mut layout = found_on(scattered(12, seed), 1, Spread::default());
        for centre in layout.sites.values().map(|it| it.location) {
            let distance = |id: &u16| {
                let [x, y] = layout.sites[&SiteId(*id)].location;
                ((x - centre[0]).powi(2) + (y - centre[1]).powi(2)) as u64
            };
            let mut nearest = Vec::from_iter(1..=12);
            nearest.sort_by_key(distance);
            assert_eq!(
                stopped(&layout, |it| nearest[..3].contains(&it)),
                [].into(),
                "seed {seed}"
            );
        }
        assert_eq!(settle(&mut layout, &[].into()), 0);
    }
}

#[test]
fn paired_has_two_voters_at_home_and_quick_has_a_majority_next_door() {
    let sites_under = |spread| {
        let layout = found_on((1..=11).map(site), 2, spread);
        sites_of(
            &layout,
            &layout.shards[&layout.roots_near(SiteId(6))[0]].placement,
        )
    };
    assert_eq!(sites_under(Spread::Paired)[..4], [6, 6, 5, 7]);
    assert_eq!(sites_under(Spread::Quick), [6, 5, 7, 3, 9]);
}

#[test]
fn the_site_at_the_edge_of_a_zone_does_not_follow_all_the_shards_of_the_next() {
    let letters = ["a", "b", "c"].map(|it| it.repeat(20)).concat();
    let layout = found_on(zoned(&letters), 1, Spread::default());
    assert_survives_any_zone(&layout);
    let most = everyone(&layout)
        .into_iter()
        .map(|id| shards_aimed_at(&layout, id))
        .max();
    assert!(most <= Some(6), "{most:?}");
}

#[test]
fn a_group_that_began_in_the_five_nearest_sites_spreads_out() {
    let mut layout = found_on((1..=60).map(site), 2, Spread::Nearest);
    assert_eq!(
        sites_of(&layout, &layout.shards[&wire::ShardId(29 * 2)].placement),
        [30, 29, 31, 28, 32]
    );
    layout.spread = Spread::default();

    settle(&mut layout, &[].into());
    assert_eq!(layout.survival(), Default::default());
}

#[test]
fn a_bad_name_or_an_unknown_site_changes_nothing() {
    for name in ["", "a b", "\u{1b}[2J", &"a".repeat(65)] {
        assert!(serde_json::from_value::<Zone>(name.into()).is_err());
    }
    assert_eq!("West".parse::<Zone>(), "west".parse());
    let mut layout = found(&[1; 5]).unwrap();
    let change = PlacementChange {
        spread: Some(Spread::Quick),
        gather: None,
        zones: zones("aabbcc"),
    };
    assert_eq!(
        layout.change_placement(&change),
        Err(LayoutError::UnknownSite(SiteId(6)))
    );
    assert_eq!(layout, found(&[1; 5]).unwrap());
}

#[test]
fn a_holder_that_has_been_removed_is_no_survivor() {
    let mut layout = found_on((1..=3).map(site), 2, Spread::default());
    assert!(layout.survival().one_site.is_empty());

    layout.removed.insert(layout.control.target[0]);

    assert!(!layout.survival().one_site.is_empty());
}

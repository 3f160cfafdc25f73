//! Random overlapping faults. `.ci/run` runs several hundred more seeds than this.

use std::time::Duration;

use wrenfield_simulation::{
    Shape, Trace, flood, storm, storms, storms_of_alike_reports, storms_of_gateways,
};

#[test]
fn every_promise_holds_and_the_group_heals_whatever_the_faults() {
    let (tally, failures) = storms(0..40, Trace::default());

    assert!(
        failures.is_empty(),
        "replay one with `--first SEED --seeds 1 --trace`: {failures:#?}"
    );
    assert!(
        tally.faults > 0 && tally.reports > 0 && tally.queries > 0,
        "nothing was tested: {tally:?}"
    );
    assert!(
        tally.healthy_looks > 0,
        "`status` was never held to its word: {tally:?}"
    );
    assert!(tally.zones_lost > 0, "no zone was lost: {tally:?}");
    assert!(tally.floods > 0, "no backlogs met narrow links: {tally:?}");
    assert!(
        tally.squeezes > 0,
        "no link narrowed amid a backlog: {tally:?}"
    );
    assert!(tally.roots_added > 0, "no site got a root: {tally:?}");
    assert!(tally.commands > 0, "no command was done: {tally:?}");
    assert!(tally.purges > 0, "nothing was erased: {tally:?}");
    assert!(
        tally.rollbacks > 0 && tally.finalisations > 0 && tally.migrations > 0,
        "no upgrade was tried: {tally:?}"
    );
    assert!(
        tally.parities_merged > 0,
        "no holder of parity merged for itself: {tally:?}"
    );
    assert!(tally.splits > 0, "no shard split: {tally:?}");
    assert!(
        tally.former_voters > 0,
        "no former voter came back: {tally:?}"
    );
    assert!(
        tally.reports_fed > 0 && tally.expiries_seen > 0,
        "the data calls were not tested: {tally:?}"
    );
}

/// They showed bugs 590, 794, 795 and 940, and one failure that was not traced. Their events have since shifted, so it is
/// those bugs' scripted tests that guard them.
#[test]
fn so_they_do_on_seeds_that_once_failed() {
    for seed in [361, 604_945, 605_030, 605_559, 606_117, 607_127] {
        let (_, failures) = storms(seed..seed + 1, Trace::default());
        assert!(failures.is_empty(), "{failures:#?}");
    }
}

/// A storm asks only that its flood ends. This is the bound that it used to have, in the shape of storm that missed it.
#[test]
#[should_panic(expected = "the flood was late")]
fn known_issue_731_a_flood_clears_in_ten_times_what_its_links_need() {
    for seed in 0..400 {
        let shape = Shape {
            flush_bytes: 4 << 10,
            longest_sync_ms: 60,
            seed_period: Duration::from_secs(2),
            ..Shape::calm(5, 1, 6)
        };
        assert_eq!(
            flood(seed, shape),
            Duration::ZERO,
            "the flood was late, on seed {seed}"
        );
    }
}

#[test]
fn so_they_do_when_reports_are_nearly_all_alike() {
    let (tally, failures) = storms_of_alike_reports(0..8, Trace::default());
    assert!(
        failures.is_empty(),
        "replay one with `--alike`: {failures:#?}"
    );
    assert!(tally.reports > 0, "nothing was tested: {tally:?}");
}

#[test]
fn a_gateway_saves_each_report_once_and_is_told_nothing_false_whatever_the_faults() {
    let (tally, failures) = storms_of_gateways(0..12, Trace::default());
    assert!(
        failures.is_empty(),
        "replay one with `--gateways`: {failures:#?}"
    );
    assert!(tally.gateways_reports > 0, "nothing was tested: {tally:?}");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(storm(7, Trace::default()), storm(7, Trace::default()));
}

/// In these a leader swept a store of its own, or a purge took too long over many small segments.
#[test]
fn storms_that_once_found_bugs_in_purges_pass() {
    for seed in [13002247, 77001212, 77001737] {
        storm(seed, Trace::default());
    }
}

#[test]
fn the_storm_in_which_a_repair_once_outlasted_a_purge() {
    storm(602440, Trace::default());
}

//! Random overlapping faults. `.ci/run` runs several hundred more seeds than this.

use wrenfield_simulation::{Trace, storm, storms, storms_of_alike_reports};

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
    assert!(tally.roots_added > 0, "no site got a root: {tally:?}");
    assert!(tally.commands > 0, "no command was done: {tally:?}");
    assert!(tally.purges > 0, "nothing was erased: {tally:?}");
    assert!(
        tally.rollbacks > 0 && tally.finalisations > 0,
        "no upgrade was tried: {tally:?}"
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

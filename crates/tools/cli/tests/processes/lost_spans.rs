//! Reads by date, after a restore from the disks has lost reports.

use crate::rig::{Group, assert_mentions};

/// In milliseconds, by the servers' clocks.
fn date(group: &Group) -> u64 {
    group.api(1).status().unwrap().date.unwrap().0
}

#[test]
fn every_read_by_date_of_reports_that_a_restore_from_disks_lost_is_refused_until_it_skips_them() {
    let mut group = Group::new();
    let mut van = group.enroll("van");
    let session = van.vehicle.session();
    let mut report = |group: &Group| {
        van.report(group.router());
        let last = group.api(1).reports(session, api::Start::Last(1));
        last.unwrap()[0].received.0
    };
    let kept = report(&group);
    // Every shard's log then ends after that report.
    group.run("rekey");
    group.take_cold_copy();
    let lost = report(&group);
    group.return_to_cold_copy();
    let said = group.restore("--to new-lake --revoked /dev/null");
    report(&group);
    let end = date(&group) + 1000;

    for (dates, left) in [
        (format!("--since {lost} --until {}", lost + 1), &[][..]),
        (format!("--since {lost}"), &["report 2"]),
        (format!("--since {kept}"), &["report 0", "report 2"]),
        (format!("--until {}", lost + 1), &["report 0"]),
        (format!("--until {end}"), &["report 0", "report 2"]),
    ] {
        let insist = |command: &str| {
            let command = format!("{command} {dates}");
            assert_mentions(&group.refuse(&command), &["abandoned", "--skip-lost"]);
            group.run(&format!("{command} --skip-lost"))
        };
        assert_eq!(Vec::from_iter(insist("query van").lines()), left);
        let exported = insist(&format!("export {}.parquet", dates.replace([' ', '-'], "")));
        assert_mentions(&exported, &[&format!(" {} report", left.len())]);
        if !dates.contains("--until") {
            assert_eq!(insist("feed").lines().count(), left.len());
        }
    }

    let before = format!("--since {kept} --until {}", kept + 1);
    assert_eq!(group.query(&format!("van {before}")), ["report 0"]);
    group.run(&format!("export before.parquet {before}"));
    let advice = said
        .split('`')
        .find_map(|it| it.strip_prefix("wrenfield feed"));
    let after = advice.expect("it says where readers go on");
    assert_eq!(group.query(&format!("van {after}")), ["report 2"]);
    assert_eq!(group.run(&format!("feed {after}")).lines().count(), 1);
}

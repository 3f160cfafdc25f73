//! Records on disk: merged, cut short, damaged or mixed up.

use std::{fs, path::Path};

use workload::Workload;
use wrenfield_check::{
    Check, judge,
    record::{Asked, Contents, Datagram, Note, Outcome, Packet, Reply, Returned, Seen, Writer},
};

use crate::history::{AUDIT_MS, History, VAN, key, time};

fn error_of(dirs: &[&Path]) -> String {
    judge(dirs).unwrap_err().to_string()
}

#[test]
fn machines_records_are_judged_together() {
    let mut history = History::good();
    history.notes.retain(|note| *note != Note::Founded);
    history.nonce_counter = 0;
    history.retry(31_000, key(0, 1), 29, 30);
    let dirs = [0, 1].map(|machine| {
        let (mut slice, dir) = (history.clone(), tempfile::tempdir().unwrap());
        slice.seen.retain(|&(_, vehicle, _)| vehicle == machine);
        slice.write(dir.path());
        dir
    });

    let alone = judge(&dirs[1..]).unwrap();
    assert!(
        alone.passed() && alone.to_string().contains("(on 1 of 2 vehicles)"),
        "{alone}"
    );
    let together = judge(&dirs).unwrap();
    assert_eq!(
        (
            together.figures.acked,
            together.finding(Check::Nonces).failed
        ),
        (60, 1)
    );
}

#[test]
fn a_session_may_have_a_past_unless_the_group_is_new() {
    let mut history = History::empty();
    let past = history.position(VAN, 5);
    let opening = Packet {
        key: key(0, 0),
        number: 999,
        first_seq: 0,
        reports: 0,
        bytes: 48,
        transit_us: 0,
    };
    history.seen.push((10, VAN, Seen::Sent(opening)));
    history.answer(
        20,
        VAN,
        opening,
        Outcome::Saved {
            position: past,
            first_now: 0,
            now: 0,
        },
    );
    history.seen.push((30, VAN, Seen::Due { lag_us: 0 }));
    let packet = history.send(30, VAN, key(0, 0), 5);
    let report = history.payload(VAN, 0);
    history.answer(
        40,
        VAN,
        packet,
        Outcome::Saved {
            position: past.after(&report),
            first_now: 5,
            now: 1,
        },
    );
    history.seen.push((40, VAN, Seen::Acked { reports: 1 }));
    let reports = [0, 1, 2, 3, 4, 0].map(|counter| history.payload(VAN, counter));
    let answer = (0..)
        .zip(&reports)
        .map(|(seq, report)| Returned::new(seq, report));
    history.answered_query(AUDIT_MS, VAN, Asked::From(0), Ok(answer.collect()));

    assert!(!history.judge().passed());
    history.notes.retain(|note| *note != Note::Founded);
    history.passes();
}

#[test]
fn many_chunks_of_one_lane_are_read_back_in_order_of_time() {
    let mut history = History::empty();
    let hint = Datagram::new(b"junk");
    history.seen.extend(
        (0..20_000)
            .rev()
            .map(|at| (at, VAN, Seen::Reply(hint, Reply::Other))),
    );
    let dir = tempfile::tempdir().unwrap();
    history.write(dir.path());
    let items = Contents::read(dir.path()).unwrap().vehicles;
    assert!(
        items
            .iter()
            .skip(2)
            .map(|item| item.at)
            .eq((0..20_000).map(time))
    );
}

#[test]
fn a_record_that_is_cut_short_or_damaged_anywhere_is_refused() {
    let mut history = History::empty();
    history.report(0, VAN, key(0, 0), 0, 20);
    let dir = tempfile::tempdir().unwrap();
    history.write(dir.path());

    for file in ["all.notes", "all.stream"] {
        let path = dir.path().join(file);
        let whole = fs::read(&path).unwrap();
        for len in 0..whole.len() - 1 {
            fs::write(&path, &whole[..len]).unwrap();
            assert!(
                error_of(&[dir.path()]).contains("is cut short"),
                "{file} at {len}"
            );
        }
        fs::write(&path, whole).unwrap();
    }
    let path = dir.path().join("all.stream");
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(error_of(&[dir.path()]).contains(if (16..20).contains(&at) {
            "has format"
        } else {
            "all.stream"
        }));
    }
}

#[test]
fn a_writer_that_never_finished_leaves_a_record_that_is_refused() {
    let (history, dir) = (History::good(), tempfile::tempdir().unwrap());
    history.write(dir.path());
    drop(Writer::create(dir.path(), "interrupted", &history.workload).unwrap());
    assert!(error_of(&[dir.path()]).contains("is cut short"));
}

#[test]
fn records_of_different_runs_are_not_mixed() {
    let (mut history, [first, second]) = (
        History::good(),
        [(); 2].map(|()| tempfile::tempdir().unwrap()),
    );
    history.write(first.path());
    assert!(Writer::create(first.path(), "all", &history.workload).is_err());
    assert!(error_of(&[first.path(), first.path()]).contains("2 times"));

    history.workload =
        Workload::parse(&history.workload.source.replace("seed = 1", "seed = 2")).unwrap();
    history.write(second.path());
    assert!(error_of(&[first.path(), second.path()]).contains("another workload"));
}

#[test]
fn a_lane_too_long_to_sort_at_once_still_gives_each_vehicle_whole_and_in_order() {
    use wrenfield_check::record::{Contents, Time, Writer};

    let dir = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(dir.path(), "long", &History::empty().workload).unwrap();
    for reports in 0..30_000 {
        for vehicle in (0..7).map(|nth| nth * 256) {
            // Each pair is written before the one that it follows, and its two share a time.
            writer.vehicle(
                Time(15_000 - reports / 2),
                vehicle,
                &Seen::Acked { reports },
            );
        }
    }
    writer.finish().unwrap();

    let items = Contents::read(dir.path()).unwrap().vehicles;
    let vehicles = Vec::from_iter(items.chunk_by(|a, b| a.subject == b.subject));
    assert_eq!(vehicles.len(), 7);
    for seen in vehicles {
        let expected = (0..30_000)
            .rev()
            .map(|nth| Seen::Acked { reports: nth ^ 1 });
        assert!(seen.iter().map(|item| item.what.clone()).eq(expected));
    }
}

//! What the outbox on disk keeps through power cuts and damage. `flash` tests the logic that it shares.

use std::{fs, path::Path};

use tempfile::tempdir;
use wire::{RootKey, Secret, SessionId, SignedHandshakeKey, VehicleCertificate};
use wrenfield_vehicle::{DiskOutbox, FlashError, OpenError, Outbox, Position, PushError};

fn key() -> SignedHandshakeKey {
    SignedHandshakeKey::from_bytes(&[3; _])
}

fn owner() -> VehicleCertificate {
    RootKey::from_seed(&[1; 32])
        .enroll(SessionId(7), Secret::new([3; _]), key())
        .certificate
}

fn open(directory: impl AsRef<Path>, capacity: usize) -> Result<DiskOutbox, OpenError> {
    DiskOutbox::open(directory, &owner(), capacity)
}

fn report(number: u8) -> Vec<u8> {
    vec![number; 20 + usize::from(number)]
}

fn reports<const N: usize>(numbers: [u8; N]) -> Vec<Option<Vec<u8>>> {
    numbers.map(|number| Some(report(number))).to_vec()
}

fn contents(outbox: &DiskOutbox) -> Vec<Option<Vec<u8>>> {
    (0..outbox.len())
        .map(|index| outbox.with_report(index, <[u8]>::to_vec))
        .collect()
}

fn file_in(directory: &Path) -> Vec<u8> {
    fs::read(directory.join("reports")).unwrap()
}

/// What a vehicle finds when it boots with `file` on its disk.
fn boot(file: &[u8]) -> Result<DiskOutbox, OpenError> {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("reports"), file).unwrap();
    open(&directory, 1)
}

/// The file as it was after each of three pushes.
fn files() -> [Vec<u8>; 3] {
    let directory = tempdir().unwrap();
    let mut outbox = open(&directory, 10).unwrap();
    outbox.number_from(Position::default()).unwrap();
    [1, 2, 3].map(|number| {
        outbox.push(&report(number)).unwrap();
        file_in(directory.path())
    })
}

fn changed(before: &[u8], after: &[u8]) -> Vec<usize> {
    (0..after.len())
        .filter(|at| before[*at] != after[*at])
        .collect()
}

#[test]
fn reports_position_and_handshake_key_outlive_the_process() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("not/yet/made");
    let position = Position::default().after(&report(0));
    let mut outbox = open(&directory, 10).unwrap();
    (0..3).for_each(|number| outbox.push(&report(number)).unwrap());
    outbox.release(1, position).unwrap();
    outbox.save_handshake_key(key()).unwrap();
    drop(outbox);

    let mut outbox = open(&directory, 10).unwrap();
    outbox.push(&report(3)).unwrap();
    drop(outbox);

    let outbox = open(&directory, 10).unwrap();
    assert_eq!(contents(&outbox), reports([1, 2, 3]));
    assert_eq!(
        (outbox.position(), outbox.handshake_key()),
        (Some(position), Some(key()))
    );
}

#[test]
fn a_push_torn_at_any_byte_from_either_end_loses_no_earlier_report() {
    let [_, before, after] = files();
    for at in changed(&before, &after) {
        for torn in [[&after[..at], &before[at..]], [&before[..at], &after[at..]]] {
            let outbox = boot(&torn.concat()).unwrap();
            let found = contents(&outbox);
            assert_eq!(
                (&found[..2], outbox.position()),
                (&reports([1, 2])[..], Some(Position::default()))
            );
            assert!([&[][..], &[None], &reports([3])].contains(&&found[2..]));
        }
    }
}

#[test]
fn a_flipped_bit_in_any_record_costs_nothing_and_is_made_known() {
    let [.., file] = files();
    for at in changed(&vec![0; file.len()], &file) {
        let mut file = file.clone();
        file[at] ^= 1 << (at % 8);
        let outbox = boot(&file).unwrap();
        assert_eq!(
            (contents(&outbox), outbox.position()),
            (reports([1, 2, 3]), Some(Position::default()))
        );
        // Nothing needs the empty body of the record that begins a sector.
        assert!(
            outbox.damage().corrected_reads > 0 || (12..20).contains(&(at % (16 << 10))),
            "{at}"
        );
    }
}

#[test]
fn worse_damage_leaves_a_hole_that_is_counted() {
    let [first, second, file] = files();
    for at in changed(&first, &second) {
        let mut file = file.clone();
        file[at] ^= 0x5a;
        let mut outbox = boot(&file).unwrap();
        assert_eq!(contents(&outbox), [Some(report(1)), None, Some(report(3))]);

        outbox
            .release(1, Position::default().after(&report(1)))
            .unwrap();
        assert_eq!(
            (
                outbox.discard_holes().unwrap(),
                outbox.damage().lost_reports
            ),
            (1, 1)
        );
        assert_eq!(contents(&outbox), reports([3]));
    }
}

#[test]
fn a_full_outbox_says_so_and_drops_nothing() {
    let directory = tempdir().unwrap();
    let mut outbox = open(&directory, 2).unwrap();
    (0..2).for_each(|number| outbox.push(&report(number)).unwrap());

    assert!(matches!(outbox.push(&report(2)), Err(PushError::Full)));
    outbox.release(1, Position::default()).unwrap();
    assert!(matches!(
        outbox.push(&[0; 1025]),
        Err(PushError::Length(1025))
    ));
    outbox.push(&report(3)).unwrap();
    assert_eq!(contents(&outbox), reports([1, 3]));
}

#[test]
fn the_file_holds_its_capacity_and_does_not_grow_with_the_reports_that_have_passed_through() {
    let directory = tempdir().unwrap();
    let mut outbox = open(&directory, 30).unwrap();
    (0..29).for_each(|_| outbox.push(&[0; 1024]).unwrap());
    for number in 1..=2000_u32 {
        outbox.push(&[number as u8; 1024]).unwrap();
        outbox
            .release(
                1,
                Position {
                    next: number.into(),
                    hash: [0; 16],
                },
            )
            .unwrap();
    }
    drop(outbox);

    let file = file_in(directory.path());
    assert!(file.len() < 300_000, "{} bytes", file.len());
    // A reboot may undo the last releases, with their position.
    let outbox = boot(&file).unwrap();
    assert_eq!(outbox.position().unwrap().next + outbox.len() as u64, 2029);
    assert_eq!(
        contents(&outbox).pop(),
        Some(Some(vec![2000_u32 as u8; 1024]))
    );
}

#[test]
fn a_second_process_another_session_and_an_old_version_are_refused() {
    let directory = tempdir().unwrap();
    let mut first = open(&directory, 1).unwrap();
    first.push(b"north").unwrap();
    assert!(matches!(open(&directory, 1), Err(OpenError::InUse(_))));
    drop(first);

    let stranger = DiskOutbox::open(
        &directory,
        &VehicleCertificate {
            session: SessionId(8),
            ..owner()
        },
        1,
    );
    assert!(matches!(
        stranger,
        Err(OpenError::Refused(
            _,
            FlashError::OtherSession(SessionId(7))
        ))
    ));
    assert!(matches!(
        boot(b"wrenfield outbox\x02"),
        Err(OpenError::Refused(_, FlashError::UnknownFormat))
    ));
}

#[test]
fn an_outbox_that_is_opened_with_more_capacity_keeps_its_reports_wherever_they_lie_in_the_file() {
    for passed_through in (0..120).step_by(13) {
        let directory = tempdir().unwrap();
        let mut outbox = open(&directory, 30).unwrap();
        for next in 1..=passed_through {
            let hash = [0; 16];
            outbox.push(&[0; 1024]).unwrap();
            outbox.release(1, Position { next, hash }).unwrap();
        }
        (0..30).for_each(|it| outbox.push(&[it; 1024]).unwrap());
        drop(outbox);

        let mut outbox = open(&directory, 160).unwrap();
        let mut expected = Vec::from_iter((0..30).map(|it| Some(vec![it; 1024])));
        for number in 30..160 {
            // The new room may lie between the ends of a ring that has wrapped.
            while outbox.push(&[number; 1024]).is_err() {
                assert!(contents(&outbox) == expected);
                let oldest = expected.remove(0).unwrap();
                assert!(oldest[0] < 30);
                let position = outbox.position().unwrap().after(&oldest);
                outbox.release(1, position).unwrap();
            }
            expected.push(Some(vec![number; 1024]));
        }
        drop(outbox);

        assert!(contents(&open(&directory, 160).unwrap()) == expected);
    }
}

#[test]
fn reports_that_share_a_sync_are_all_kept_up_to_the_one_that_is_refused() {
    let directory = tempdir().unwrap();
    let credentials = RootKey::from_seed(&[1; 32]).enroll(SessionId(7), Secret::new([3; _]), key());
    let mut vehicle = wrenfield_vehicle::Vehicle::new(credentials, open(&directory, 3).unwrap());

    let pushed = vehicle.push_all([1, 2, 3, 4].map(report), std::time::Duration::from_secs(9));
    assert!(matches!(pushed, (3, Err(PushError::Full))));
    let outbox = boot(&file_in(directory.path())).unwrap();
    assert_eq!(contents(&outbox), reports([1, 2, 3]));
}

#[test]
fn a_reports_time_outlives_the_process_and_leaves_room_for_the_longest() {
    let directory = tempdir().unwrap();
    let mut outbox = open(&directory, 10).unwrap();
    outbox.push_dated(&[7; 1024], 1_800_000_000).unwrap();
    outbox.push(b"no time").unwrap();

    let outbox = boot(&file_in(directory.path())).unwrap();
    let read = [0, 1].map(|it| outbox.with_dated_report(it, |report, made| (report.len(), made)));
    assert_eq!(read, [Some((1024, 1_800_000_000)), Some((7, 0))]);
}

//! What the outbox on disk keeps through power cuts and damage.

use std::{fs, path::Path};

use tempfile::tempdir;
use wire::{PublicKey, RootKey};
use wrenfield_vehicle::{DiskOutbox, OpenError, Outbox, Position, PushError};

fn report(number: u8) -> Vec<u8> {
    vec![number; 20 + usize::from(number)]
}

fn contents(outbox: &DiskOutbox) -> Vec<Vec<u8>> {
    (0..outbox.len()).map(|index| outbox.with_report(index, <[u8]>::to_vec)).collect()
}

fn file_in(directory: &Path) -> Vec<u8> {
    fs::read(directory.join("reports")).unwrap()
}

/// The reports, the position and the count of damaged bytes.
type Found = (Vec<Vec<u8>>, Option<Position>, usize);

/// What a vehicle finds when it boots with `file` on its disk.
fn boot(file: &[u8]) -> Result<Found, OpenError> {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("reports"), file).unwrap();
    DiskOutbox::open(&directory, 1).map(|it| (contents(&it), it.position(), it.damaged_bytes()))
}

#[test]
fn reports_position_and_handshake_key_outlive_the_process() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("not/yet/made");
    let key = RootKey::from_seed(&[1; 32]).sign_handshake_key(3, PublicKey([2; 32]));
    let position = Position::default().after(&report(0));
    let mut outbox = DiskOutbox::open(&directory, 10).unwrap();
    (0..3).for_each(|number| outbox.push(&report(number)).unwrap());
    outbox.save_handshake_key(key).unwrap();
    outbox.release(1, position).unwrap();
    drop(outbox);

    let mut outbox = DiskOutbox::open(&directory, 10).unwrap();
    outbox.push(&report(3)).unwrap();
    drop(outbox);

    let outbox = DiskOutbox::open(&directory, 10).unwrap();
    assert_eq!(contents(&outbox), [report(1), report(2), report(3)]);
    assert_eq!((outbox.position(), outbox.handshake_key()), (Some(position), Some(key)));
}

#[test]
fn a_push_torn_at_any_byte_undoes_a_release_whole_and_loses_no_earlier_report() {
    let directory = tempdir().unwrap();
    let (before, after) = (Position::default(), Position::default().after(&report(0)));
    let mut outbox = DiskOutbox::open(&directory, 10).unwrap();
    outbox.number_from(before).unwrap();
    (0..2).for_each(|number| outbox.push(&report(number)).unwrap());
    let synced_bytes = file_in(directory.path()).len();
    outbox.release(1, after).unwrap();
    outbox.push(&report(2)).unwrap();
    let file = file_in(directory.path());

    for length in synced_bytes..file.len() {
        assert_eq!(boot(&file[..length]).unwrap(), (vec![report(0), report(1)], Some(before), 0));
    }
    assert_eq!(boot(&file).unwrap(), (vec![report(1), report(2)], Some(after), 0));
}

#[test]
fn a_flipped_bit_costs_one_report_and_is_made_known() {
    let directory = tempdir().unwrap();
    let mut outbox = DiskOutbox::open(&directory, 10).unwrap();
    let ends = [0, 1, 2].map(|number| {
        outbox.push(&report(number)).unwrap();
        file_in(directory.path()).len()
    });

    for at in ends[0]..ends[1] {
        let mut file = file_in(directory.path());
        file[at] ^= 0x10;
        assert_eq!(boot(&file).unwrap(), (vec![report(0), report(2)], None, ends[1] - ends[0]));
    }
}

#[test]
fn a_full_outbox_says_so_and_drops_nothing() {
    let directory = tempdir().unwrap();
    let mut outbox = DiskOutbox::open(&directory, 2).unwrap();
    (0..2).for_each(|number| outbox.push(&report(number)).unwrap());

    assert!(matches!(outbox.push(&report(2)), Err(PushError::Full)));
    outbox.release(1, Position::default()).unwrap();
    assert!(matches!(outbox.push(&[0; 1025]), Err(PushError::Length(1025))));
    outbox.push(&report(3)).unwrap();
    assert_eq!(boot(&file_in(directory.path())).unwrap().0, [report(1), report(3)]);
}

#[test]
fn the_file_does_not_grow_with_the_reports_that_have_passed_through() {
    let directory = tempdir().unwrap();
    let mut outbox = DiskOutbox::open(&directory, 2).unwrap();
    outbox.push(&[0; 1000]).unwrap();
    for number in 1..=600_u32 {
        outbox.push(&[number as u8; 1000]).unwrap();
        outbox.release(1, Position { next: number.into(), hash: [0; 16] }).unwrap();
    }
    drop(outbox);

    let file = file_in(directory.path());
    assert!(file.len() < 300_000, "{} bytes", file.len());
    assert_eq!(
        boot(&file).unwrap(),
        (vec![vec![600_u32 as u8; 1000]], Some(Position { next: 600, hash: [0; 16] }), 0)
    );
}

#[test]
fn a_second_process_and_an_unknown_version_are_refused() {
    let directory = tempdir().unwrap();
    let _first = DiskOutbox::open(&directory, 1).unwrap();

    assert!(matches!(DiskOutbox::open(&directory, 1), Err(OpenError::InUse(_))));
    assert!(matches!(boot(b"wrenfield outbox\x03"), Err(OpenError::UnknownFormat(_))));
}

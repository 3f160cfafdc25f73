use std::{
    fs,
    io::{self, Read, Write},
    os::unix::net::UnixStream,
    sync::{Arc, atomic::Ordering, mpsc},
    thread,
};

use directory::{LogId, ServerId};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use server::{Done, Job};

use crate::group::{Disk, Network, REPORTS_IN_A_CUT, SESSION, SHARD, checkpoint_job, eventually, flip};

fn group<const N: usize>() -> (Arc<Network>, [Disk; N]) {
    let network = Arc::default();
    let disks = std::array::from_fn(|at| Disk::new(at as u16 + 1, &network));
    (network, disks)
}

fn wait_for_repair(disk: &Disk) {
    eventually(|| (disk.status().missing_cuts == 0).then_some(()));
}

#[test]
fn a_fetch_brings_the_checkpoint_and_only_the_segments_that_are_lacking() {
    let (network, [source, mut behind]) = group();
    source.cut(0..10);
    behind.cut(0..9);
    assert_eq!(behind.fetch(1), Some(10));
    assert!(network.bytes_delivered.load(Ordering::SeqCst) < 60_000);
    let checkpoint = behind.restart().replicas.remove(&SHARD).unwrap().checkpoint.unwrap();
    assert_eq!(checkpoint.state, "the state at 10");
    let sessions = server::positions_at(&checkpoint).map(|(session, position)| (session, position.next));
    assert_eq!(Vec::from_iter(sessions), [(SESSION, 10 * REPORTS_IN_A_CUT)]);
    assert!(behind.can_read(10));
    assert_eq!(behind.fetch(1), Some(10), "ours is as good as the source's");
}

#[test]
fn the_control_group_is_fetched_without_segments() {
    let (_, [source, empty]) = group();
    source.storage().submit(checkpoint_job(LogId::Control, 8));
    source.done();
    empty.storage().submit(Job::Fetch { log: LogId::Control, from: ServerId(1) });
    assert!(matches!(empty.done(), Done::Fetched { checkpoint: Some(fetched), .. } if fetched.at.index == 8));
}

#[test]
fn a_fetch_turns_to_other_holders_and_says_so_when_none_can_help() {
    let (_, [mut stopped, _without_the_shard, other, empty]) = group();
    stopped.cut(0..3);
    stopped.stop();
    assert_eq!(empty.fetch(1), None);
    other.cut(0..3);
    assert_eq!(empty.fetch(1), Some(3));
}

#[test]
fn a_broken_fetch_shows_how_many_cuts_it_left_ahead_of_the_checkpoint() {
    let (network, [source, behind]) = group();
    source.cut(0..10);
    behind.cut(0..2);
    let broken_after = source.status().history_bytes / 2;
    let broken = move |delivered| {
        if delivered > broken_after { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    };
    *network.on_read.lock().unwrap() = Some(Box::new(broken));
    assert_eq!(behind.fetch(1), None);
    assert!((1..8).contains(&behind.status().cuts_ahead));

    *network.on_read.lock().unwrap() = None;
    assert_eq!(behind.fetch(1), Some(10));
    assert_eq!(behind.status().cuts_ahead, 0);
}

/// Its peers may have died by then, and each takes a timeout to give up on.
#[test]
fn a_fetch_shows_while_it_has_saved_a_checkpoint_and_is_asking_for_a_later_one() {
    let (network, [source, empty]) = group();
    source.cut(0..2);
    let ((announce, reads), (allow, allowed)) = (mpsc::channel(), mpsc::channel());
    let one_at_a_time = move |_| {
        announce.send(()).ok().and_then(|()| allowed.recv().ok()).ok_or(io::ErrorKind::TimedOut.into())
    };
    *network.on_read.lock().unwrap() = Some(Box::new(one_at_a_time));

    empty.storage().submit(Job::Fetch { log: SHARD, from: ServerId(1) });
    reads.iter().take_while(|()| empty.status().cuts < 2).for_each(|()| allow.send(()).unwrap());
    let waiting = empty.status();
    drop(allow);

    assert_eq!((waiting.is_fetching, waiting.cuts_ahead, waiting.copy), (true, 0, None));
    assert!(matches!(empty.done(), Done::Fetched { checkpoint: Some(_), .. }));
    assert!(!empty.status().is_fetching);
}

#[test]
fn a_broken_fetch_resumes_within_a_segment_after_a_restart_and_from_another_peer() {
    let (network, [first, second, mut empty]) = group();
    for source in [&first, &second] {
        source.cut(0..16);
        source.wait_for_segments(1);
    }
    let broken =
        |delivered| if delivered > 600_000 { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) };
    *network.on_read.lock().unwrap() = Some(Box::new(broken));
    assert_eq!(empty.fetch(1), None);
    assert!(empty.restart().replicas[&SHARD].checkpoint.is_none());

    *network.on_read.lock().unwrap() = None;
    network.bytes_delivered.store(0, Ordering::SeqCst);
    assert_eq!(empty.fetch(2), Some(16));
    assert!(network.bytes_delivered.load(Ordering::SeqCst) < first.status().history_bytes / 2);
    assert!(empty.can_read(16));
}

#[test]
fn a_fetch_shows_progress_and_catches_a_source_that_cuts_and_merges_meanwhile() {
    let (network, [source, empty]) = group();
    source.cut(0..12);
    let ((pause, paused), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
    *network.on_read.lock().unwrap() = Some(Box::new(move |delivered| {
        if delivered > 120_000 {
            let _ = (pause.send(()), resumed.recv());
        }
        Ok(())
    }));
    empty.storage().submit(Job::Fetch { log: SHARD, from: ServerId(1) });
    paused.recv().unwrap();
    let progress = empty.status().copy.unwrap();
    assert_eq!((progress.from, progress.cuts_wanted, progress.cuts_left), (ServerId(1), 12, 10));

    source.cut(12..35);
    source.wait_for_segments(2 + 3);
    drop(resume);
    assert!(matches!(empty.done(), Done::Fetched { checkpoint: Some(fetched), .. } if fetched.cuts == 35));
    assert!(empty.can_read(35));
    assert_eq!(empty.status().copy, None);
}

#[test]
fn a_source_never_spreads_damage_and_is_itself_repaired() {
    let (_, [damaged, sound, empty]) = group();
    damaged.cut(0..3);
    sound.cut(0..3);
    flip(&damaged.segment(1, 1), 30_000);
    assert_eq!(empty.fetch(1), Some(3));
    assert!(empty.can_read(3));
    assert!(damaged.segment(1, 1).with_extension("damaged").exists());
    wait_for_repair(&damaged);
    assert!(damaged.can_read(3));
}

#[test]
fn a_segment_that_a_read_finds_damaged_is_repaired_from_a_peer_that_has_merged_further() {
    let (_, [damaged, ahead]) = group();
    damaged.cut(0..5);
    ahead.cut(0..16);
    ahead.wait_for_segments(1);
    flip(&damaged.segment(2, 2), 30_000);
    assert!(!damaged.can_read(5));
    wait_for_repair(&damaged);
    assert!(damaged.can_read(5));
    damaged.cut(5..17);
    assert!(damaged.can_read(17));
}

#[test]
fn a_merged_segment_missing_at_start_is_pieced_together_from_peers_that_have_not_merged() {
    let (_, [mut damaged, mut early, late]) = group();
    damaged.cut(0..16);
    damaged.wait_for_segments(1);
    damaged.stop();
    fs::remove_file(damaged.segment(0, 15)).unwrap();
    early.cut(0..15);
    early.stop();
    damaged.restart();
    assert_eq!(damaged.status().missing_cuts, 16);

    early.restart();
    eventually(|| (damaged.status().missing_cuts == 1).then_some(()));
    early.stop();
    late.cut(15..16);
    damaged.wait_for_segments(1);
    assert!(damaged.can_read(16));
}

#[test]
fn a_segment_that_a_merge_finds_damaged_is_repaired_and_then_merged() {
    let (_, [damaged, sound]) = group();
    damaged.cut(0..15);
    sound.cut(0..15);
    flip(&damaged.segment(4, 4), 30_000);
    damaged.cut(15..16);
    damaged.wait_for_segments(1);
    assert!(damaged.can_read(16));
}

#[test]
fn a_source_answers_nonsense_with_nothing() {
    let source = Disk::alone();
    source.cut(0..1);
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut request = vec![0; rng.random_range(4..40)];
        rng.fill_bytes(&mut request);
        let claimed: u32 = if rng.random() { request.len() as u32 - 4 } else { rng.random() };
        request[..4].copy_from_slice(&claimed.to_le_bytes());
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        ours.write_all(&request).unwrap();
        ours.shutdown(std::net::Shutdown::Write).unwrap();
        let source = source.storage().copy_source();
        thread::spawn(move || source.serve(theirs)).join().unwrap();
        assert_eq!(ours.read(&mut [0]).unwrap_or(0), 0);
    }
}

//! A good story of three commands, and that story spoiled in each way that a broken group or inbox could spoil it.

use workload::Workload;
use wrenfield_check::{
    Check::{self, CommandsCancelled, CommandsEnd, CommandsInOrder, CommandsKept, CommandsTrue},
    Status,
    record::{Datagram, Mail, Note, Seal, Standing},
};

use crate::history::{History, time};

const BYTES: [u8; 4] = [1; 4];
const OTHER: [u8; 4] = [2; 4];

fn signed(command: u32) -> Mail {
    Mail::Signed {
        command,
        payload: BYTES,
        is_a_setting: false,
        expires: time(30_000),
    }
}

fn handed(command: u32) -> Mail {
    Mail::Handed {
        command,
        payload: BYTES,
    }
}

fn finished(command: u32) -> Mail {
    Mail::Finished {
        command,
        result: BYTES,
    }
}

/// A look at the mailbox, with the states of commands 0, 1 and so on.
fn look(at: u64, states: &[&str]) -> (u64, Mail) {
    let standing = |(command, state): (u32, &&str)| Standing {
        command,
        state: state.to_string(),
        result: (*state == "done").then_some(BYTES),
    };
    let commands = (0..).zip(states).map(standing).collect();
    (
        at,
        Mail::Told {
            asked: time(at - 1),
            is_whole: true,
            commands,
        },
    )
}

/// Each of `changes` takes the place of whatever the good story has at its time.
fn story(changes: &[(u64, Mail)]) -> History {
    let good = [
        (10, signed(0)),
        look(20, &["queued"]),
        (30, signed(1)),
        (40, signed(2)),
        (50, Mail::Cancelling { command: 2 }),
        look(60, &["queued", "queued", "cancelled"]),
        (70, handed(0)),
        (80, handed(0)),
        (90, finished(0)),
        (100, handed(1)),
        (110, finished(1)),
        look(60_000, &["done", "done", "cancelled"]),
    ];
    let mut history = History::good();
    let source = format!(
        "{}\ncommands = {{ vehicles = 1, per_s = 0.05 }}",
        history.workload.source
    );
    history.workload = Workload::parse(&source).unwrap();
    let kept = good
        .iter()
        .filter(|(at, _)| changes.iter().all(|it| it.0 != *at));
    let note = |(at, what): &(u64, Mail)| Note::Mail {
        at: time(*at),
        vehicle: 0,
        what: what.clone(),
    };
    history.notes.extend(kept.chain(changes).map(note));
    history
}

#[test]
fn a_good_story_passes_every_check_on_evidence() {
    let verdict = story(&[]).judge();
    assert_eq!(verdict.finding(CommandsEnd).examined, 3);
    assert!(
        verdict.checks.iter().all(|it| it.status == Status::Held),
        "{verdict}"
    );
}

#[test]
fn a_lost_command_is_caught() {
    story(&[look(200, &["done", "done"])]).fails(&[CommandsKept], "was accepted, and is gone");
}

#[test]
fn an_answer_that_is_false_or_goes_back_is_caught() {
    for (change, words) in [
        (
            look(65, &["queued", "queued", "queued"]),
            "was cancelled before",
        ),
        (
            look(75, &["queued", "queued", "cancelled"]),
            "the vehicle had it",
        ),
        (
            look(65, &["received", "queued", "cancelled"]),
            "has not had it",
        ),
        (look(85, &["done", "queued", "cancelled"]), "no such result"),
        (
            (
                90,
                Mail::Finished {
                    command: 0,
                    result: OTHER,
                },
            ),
            "no such result",
        ),
        (
            (50, Mail::Cancelling { command: 1 }),
            "nobody has cancelled it",
        ),
        (
            look(55, &["queued", "queued", "expired"]),
            "has yet to expire",
        ),
        (
            look(55, &["queued", "queued", "replaced"]),
            "no setting could replace it",
        ),
        (
            look(55, &["queued", "queued", "held"]),
            "nothing in a drill",
        ),
    ] {
        story(&[change]).fails(&[CommandsTrue], words);
    }
}

#[test]
fn a_command_that_is_altered_repeated_or_out_of_turn_is_caught() {
    let swapped = [
        (70, handed(1)),
        (80, handed(1)),
        (90, finished(1)),
        (100, handed(0)),
        (110, finished(0)),
    ];
    let late = [
        (100, finished(0)),
        (110, finished(0)),
        (43_000, handed(1)),
        (43_001, finished(1)),
    ];
    for (changes, words) in [
        (
            &[(
                80,
                Mail::Handed {
                    command: 0,
                    payload: OTHER,
                },
            )][..],
            "not what was signed",
        ),
        (&[(120, handed(0))], "after it was finished"),
        (&[(85, handed(1))], "while 0 was unfinished"),
        (&swapped, "was accepted before 1"),
        (&late, "after it had expired"),
    ] {
        story(changes).fails(&[CommandsInOrder], words);
    }
}

#[test]
fn a_cancelled_command_that_arrives_is_caught() {
    story(&[(120, handed(2))]).fails(&[CommandsCancelled], "though it is cancelled");
}

#[test]
fn a_group_that_delivers_nothing_or_takes_nothing_does_not_pass() {
    story(&[look(60_000, &["done", "offered", "cancelled"])])
        .fails(&[CommandsEnd], "had not ended");
    let refused = Mail::Refused {
        command: 3,
        reason: "no_room".into(),
    };
    story(&[(200, signed(3)), (210, refused)]).fails(&[CommandsEnd], "refused as no_room");
    let mut silent = story(&[]);
    silent.notes.retain(|it| !matches!(it, Note::Mail { .. }));
    silent.fails(&[CommandsEnd], "only 0 of the 3");
}

#[test]
fn replies_to_an_inbox_are_held_to_the_rules_of_acks() {
    let reply = |bytes, digest| Mail::Replied {
        asked_bytes: 100,
        datagram: Datagram {
            bytes,
            digest,
            seal: Seal::Ack([9; _]),
        },
    };
    story(&[(1, reply(100, BYTES))]).passes();
    story(&[(1, reply(101, BYTES))]).fails(&[Check::NoAmplification], "drew 101");
    story(&[(1, reply(100, BYTES)), (2, reply(100, OTHER))]).fails(&[Check::Nonces], "nonce");
}

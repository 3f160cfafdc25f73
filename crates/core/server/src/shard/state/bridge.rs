//! Takes a state on over entries of its log that need not follow it, for a restore.
//!
//! Most commands mean something only after all those before them, and are left out. Reports carry their own numbers,
//! and mailboxes allow for what they have missed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use keys::GroupTime;
use wire::SessionId;

use super::{
    Checkpoint, Command, SessionSnapshot, State, Unknown,
    entry::{Draft, Record, Records},
    mail::{Change, Step},
    reports_in,
    session::Session,
    session_snapshot::{self, Row},
};

/// Each session, and how many reports it inherited.
type Sessions = BTreeMap<SessionId, (Session, u64)>;

pub struct Bridged {
    pub checkpoint: Checkpoint,
    /// The entries as they were applied, and the positions at which they have every report.
    pub entries: Vec<Bytes>,
    pub positions: Range<GroupTime>,
    /// Whether anything may be missing before those. It is then a lost span.
    pub has_a_gap: bool,
}

/// Where entries may be missing, among some that come after a checkpoint.
#[derive(PartialEq)]
pub enum Lacking {
    Nothing,
    Before,
    Anywhere,
}

/// There must be some `entries`.
pub fn bridge(checkpoint: &Checkpoint, entries: &[&Bytes], lacking: Lacking) -> Bridged {
    let mut state = State::at(checkpoint);
    let mut sessions = sessions_in(checkpoint);
    let records = |entry| Records::of(entry).expect("it is readable");
    let has_a_gap = lacking != Lacking::Nothing || !counts_on(&sessions, entries);
    let mut start = GroupTime(state.time.0 + 1);
    if has_a_gap {
        // Even the shortest needs a position, for the lost flush that stands for it.
        start = records(entries[0]).time.max(GroupTime(start.0 + 1));
        state.unknown.push(Unknown::exactly(state.time..start));
        // Any pending letter may have been offered meanwhile, and only then does its result count.
        state.hold_all_mail();
    }
    let (mut applied, mut incomplete_until) = (Vec::new(), None);
    let mut with_new_keys = BTreeSet::new();
    for entry in entries {
        let entry = records(entry);
        let mut draft = Draft::after(GroupTime(entry.time.max(start).0 - 1), entry.offset);
        let had = state.reports + u64::from(entry.reports);
        for command in entry.clone().commands() {
            if let Command::Mail(change) = command {
                Arc::make_mut(&mut state.mail)
                    .apply_after_a_gap(&change, lacking == Lacking::Anywhere);
            }
        }
        for record in entry.filter_map(|it| what_applies(it, &sessions)) {
            draft.push(&record);
        }
        let (entry, _) = state.apply(&draft.finish());
        if state.reports < had || lacking == Lacking::Anywhere {
            incomplete_until = Some(GroupTime(state.time.0 + 1));
        }
        for (_, record) in Records::placed_in(&entry) {
            let Some(id) = record.session() else { continue };
            let (session, _) = sessions.entry(id).or_default();
            match record {
                // Its running hash then lacks some reports, so its vehicle is told of a loss.
                Record::Reports { first_seq, .. } => session.position.next = first_seq,
                Record::ReplaceKey { .. } => _ = with_new_keys.insert(id),
                // If its key was replaced in a gap, the one on record may be a thief's.
                Record::Open { generation, .. } if !with_new_keys.remove(&id) => {
                    session.revoked |=
                        generation.key_serial() != session.generation.get().key_serial()
                }
                _ => {}
            }
            session.apply_judged(&record, state.time, None);
        }
        applied.push(entry);
    }
    let incomplete = incomplete_until.map(|end| state.span_of_dates(start..end));
    state.unknown.extend(incomplete);

    let names = applied.iter().flat_map(|it| Records::placed_in(it));
    let names = names.filter_map(|(_, record)| match record {
        Record::Name { session, name } if checkpoint.sessions.name(session).is_none() => {
            Some((session, name))
        }
        _ => None,
    });
    let names = checkpoint.sessions.names().chain(names).collect();
    Bridged {
        checkpoint: Checkpoint {
            state: state.encode(),
            sessions: SessionSnapshot::from_rows(rows_of(sessions), names),
            ..checkpoint.clone()
        },
        entries: applied,
        positions: start..GroupTime(state.time.0 + 1),
        has_a_gap,
    }
}

/// Whether the entry saves something for a vehicle or a sender. Only an open shard drafts such a one.
pub fn saves_anything(entry: &Bytes) -> bool {
    let mut records = Records::of(entry).expect("it is readable");
    let erases = (records.clone().commands()).any(|it| matches!(it, Command::Erase { .. }));
    records.any(|record| match record {
        Record::Command(Command::Mail(dated)) => match dated.change {
            Change::Accept(_) | Change::Step(_, _, Step::Offer | Step::Receipt(..)) => true,
            Change::Step(_, _, Step::End(types::mail::State::Cancelled)) => !erases,
            _ => false,
        },
        Record::Open { .. }
        | Record::Reports { .. }
        | Record::Register { .. }
        | Record::ReplaceKey { .. } => true,
        _ => false,
    })
}

/// Has `checkpoint` count each session's reports up to one with that number and position. Only their segment is left, so
/// nothing else is known of their time, and the sessions' running hashes lack them.
pub fn count_up_to(checkpoint: &Checkpoint, last: &[(SessionId, (u64, GroupTime))]) -> Checkpoint {
    let (mut state, mut sessions) = (State::at(checkpoint), sessions_in(checkpoint));
    let known_until = state.time;
    for &(id, (seq, position)) in last {
        let (session, _) = sessions.entry(id).or_default();
        session.position.next = { session.position.next }.max(seq + 1);
        session.heard_s = { session.heard_s }.max((position.0 / 1000) as u32);
        state.time = state.time.max(position);
    }
    if known_until < state.time {
        state.timeline.add_reports(state.time);
        state
            .unknown
            .push(state.span_of_dates(known_until..state.timeline.end));
    }
    let names = checkpoint.sessions.names().collect();
    Checkpoint {
        state: state.encode(),
        sessions: SessionSnapshot::from_rows(rows_of(sessions), names),
        ..checkpoint.clone()
    }
}

pub fn sessions_in(checkpoint: &Checkpoint) -> Sessions {
    let decode = |row| {
        let (id, inherited) = (
            session_snapshot::id_in(row),
            session_snapshot::inherited_in(row),
        );
        (id, (session_snapshot::decode(row), inherited))
    };
    checkpoint.sessions.rows().map(decode).collect()
}

pub fn rows_of(sessions: Sessions) -> impl Iterator<Item = Row> {
    sessions.into_iter().map(|(id, (session, inherited))| {
        let mut row: Row = [0; _];
        session_snapshot::encode(id, &session, inherited, &mut row);
        row
    })
}

/// Whether each session's first report in `entries` is its next.
fn counts_on(sessions: &Sessions, entries: &[&Bytes]) -> bool {
    let mut first = BTreeMap::new();
    for report in entries.iter().flat_map(|it| reports_in(it)) {
        first.entry(report.session).or_insert(report.seq);
    }
    first.iter().all(|(id, seq)| *seq == next_of(sessions, id))
}

fn next_of(sessions: &Sessions, id: &SessionId) -> u64 {
    sessions.get(id).map_or(0, |it| it.0.position.next)
}

/// The state may have counted a report's number already, if its last entries were overruled.
fn what_applies<'a>(mut record: Record<'a>, sessions: &Sessions) -> Option<Record<'a>> {
    let applies = match &mut record {
        Record::Reports {
            session,
            first_seq,
            reports,
            ..
        } => {
            while *first_seq < next_of(sessions, session) {
                reports.next()?;
                *first_seq += 1;
            }
            !reports.0.is_empty()
        }
        Record::Command(command) => matches!(
            command,
            Command::EnterEra(_)
                | Command::EndTickets { .. }
                | Command::Retire { .. }
                | Command::RaiseAlarm(..)
                | Command::NoteLostParts(_)
                | Command::NoteNewKey(..)
                | Command::Workshop(_)
        ),
        Record::Open { .. }
        | Record::Register { .. }
        | Record::Name { .. }
        | Record::Revoke { .. }
        | Record::ReplaceKey { .. }
        | Record::SpoilHash { .. } => true,
        Record::Import { .. } => false,
    };
    applies.then_some(record)
}

//! Makes one state of a snapshot and of a log that an unsafe recovery cut from it, which has saved no report since.

use std::{collections::BTreeMap, sync::Arc};

use directory::GroupVersion;
use keys::GroupTime;
use wire::SessionId;

use server::state::{
    Checkpoint, SessionSnapshot, State,
    bridge::{rows_of, sessions_in},
    facts::{self, Fact},
    session::Session,
};

/// `snapshot` with the vehicles, keys and mail that only `recovered` has. `None` if that would lack anything that either has.
pub(crate) fn join(snapshot: &Checkpoint, recovered: &Checkpoint) -> Option<Checkpoint> {
    let (mut state, theirs) = (State::at(snapshot), State::at(recovered));
    let mut cuts = theirs.manifest.cuts.iter().map(|it| it.at);
    let cut_at = cuts.find(|at| state.manifest.cuts.iter().all(|it| it.at != *at));
    let cut_at = cut_at.unwrap_or(GroupTime(u64::MAX));
    let mut sessions = sessions_in(snapshot);
    for (id, (their, inherited)) in sessions_in(recovered) {
        let (ours, _) = sessions.entry(id).or_insert((their, inherited));
        let given_at = theirs.ledger.new_keys.last_of(id);
        let may_be_new = match state.ledger.version >= GroupVersion::V4 {
            true => given_at >= Some(cut_at),
            false => their.generation.key_replacements() > 0,
        };
        if take_key(ours, &their, may_be_new)?
            && let Some(at) = given_at
        {
            Arc::make_mut(&mut state.ledger.new_keys).note(id, at);
        }
        for record in theirs.ledger.workshops.of(id) {
            // If it is new to us, all of the snapshot's reports are the earlier tracker's.
            let mut record = record.clone();
            record.first_seq = ours.position.next;
            Arc::make_mut(&mut state.ledger.workshops).record(&record);
        }
    }
    let has_more_mail = |id: &SessionId| {
        let [ours, theirs] = [&state, &theirs].map(|it| facts::of_mailbox(*id, &it.mail));
        !includes(&ours, &theirs)
    };
    let taken = Vec::from_iter((theirs.mail.sessions_from(SessionId(0))).filter(has_more_mail));
    if (taken.iter()).any(|id| !has_left_erasures_behind(*id, &state, &theirs)) {
        return None;
    } else if !taken.is_empty() {
        state.mail = state.mail.with_those_of(&theirs.mail, &taken).into();
    }
    let is_new = |it: &(SessionId, _)| snapshot.sessions.name(it.0).is_none();
    let names = (snapshot.sessions.names()).chain(recovered.sessions.names().filter(is_new));
    let joined = Checkpoint {
        state: state.encode(),
        sessions: SessionSnapshot::from_rows(rows_of(sessions), names.collect()),
        ..snapshot.clone()
    };
    let [all, first, second] = [&joined, snapshot, recovered].map(facts::of_shard);
    (includes(&all, &first) && includes(&all, &second)).then_some(joined)
}

/// Returns whether `ours` has taken their key, or `None` if nothing says which of the two stands.
fn take_key(ours: &mut Session, theirs: &Session, may_be_new: bool) -> Option<bool> {
    let keys = [&*ours, theirs].map(|it| it.public_key);
    match (ours.generation).keys_behind(theirs.generation.key_replacements()) {
        // A key from after the cut has ended ours, however many we had.
        None if may_be_new => None,
        None => Some(false),
        Some(0) if matches!(keys, [Some(a), Some(b)] if a != b) => None,
        Some(0) => {
            ours.public_key = keys[0].or(keys[1]);
            ours.revoked |= theirs.revoked;
            Some(false)
        }
        // A gateway's stop would be at the wrong position.
        Some(_) if ours.revoked || ours.tenure().is_some() => None,
        Some(_) => {
            (ours.public_key, ours.generation) = (keys[1], theirs.generation);
            ours.revoked = theirs.revoked;
            Some(true)
        }
    }
}

/// Whether the session's mailbox in `theirs` has been through all our erasures, and none would take its later letters.
fn has_left_erasures_behind(id: SessionId, ours: &State, theirs: &State) -> bool {
    ours.manifest.erasures.of(id).all(|it| {
        let mut repeats = theirs.manifest.erasures.of(id);
        it.at < ours.time
            && repeats.any(|other| other.asked == it.asked && other.mail_before >= it.mail_before)
    })
}

fn includes(ours: &[Fact], theirs: &[Fact]) -> bool {
    let ours = BTreeMap::from_iter(ours.iter().map(|it| (it.id, it.reached)));
    let reached = |it: &Fact| ours.get(&it.id).copied().unwrap_or_default();
    theirs.iter().all(|it| it.beyond(reached(it)).is_none())
}

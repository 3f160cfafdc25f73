//! All that users have put in a shard or a directory, as facts that can be compared with another copy's.
//!
//! Each type is taken apart whole here, so a new field does not compile until someone has decided whether it is one.

use std::fmt::Debug;

use directory::{Credential, CredentialList, Erasure, Identity, Layout, Site, Statements};
use serde::{Deserialize, Serialize};
use types::mail::{self, Progress};
use wire::SessionId;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Checkpoint, Session, State,
    mail::{Letter, Mailbox, Mailboxes},
    session_snapshot::{decode, id_in},
};
use crate::GroupRecord;

/// One thing that a user would miss.
pub struct Fact {
    /// `None` if it is about the whole group.
    pub session: Option<SessionId>,
    /// The same in every copy, however far each has got.
    pub id: u64,
    pub reached: Reached,
    pub kind: Kind,
}

/// How far a copy has got with one fact.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reached(
    /// It only rises.
    pub u64,
    /// A hash of what the fact says.
    u64,
);

pub enum Kind {
    Reports,
    Named(String),
    /// Another fact of the same copy tells of it.
    Implied,
}

impl<T: Into<String>> From<T> for Kind {
    fn from(name: T) -> Self {
        Self::Named(name.into())
    }
}

impl Fact {
    fn new(
        session: impl Into<Option<SessionId>>,
        which: impl Debug,
        (level, value): (u64, impl Debug),
        kind: impl Into<Kind>,
    ) -> Self {
        let (session, hash) = (session.into(), |it: String| xxh3_64(it.as_bytes()));
        Self {
            session,
            id: hash(format!("{:?} {which:?}", session.map(|it| it.0))),
            reached: Reached(level, hash(format!("{value:?}"))),
            kind: kind.into(),
        }
    }

    /// What a copy lacks that has got only as far as `other`, if anything.
    pub fn beyond(&self, other: Reached) -> Option<String> {
        let ahead = self.reached.0.checked_sub(other.0)?;
        match (&self.kind, ahead) {
            _ if self.reached.1 == other.1 => None,
            (Kind::Implied, _) => None,
            (Kind::Named(name), _) => Some(name.clone()),
            (Kind::Reports, 0) => Some("other reports under the same numbers".into()),
            (Kind::Reports, 1) => Some("1 later report".into()),
            (Kind::Reports, _) => Some(format!("{ahead} later reports")),
        }
    }
}

/// For a fact that is no more than its level.
fn count(level: impl Into<u64>) -> (u64, u64) {
    let level = level.into();
    (level, level)
}

pub fn of_shard(checkpoint: &Checkpoint) -> Vec<Fact> {
    let State {
        ledger,
        manifest,
        alarms,
        mail,
        // These say where and when the reports are, which the sessions count.
        stage: _,
        time: _,
        reports: _,
        inherited_until: _,
        timeline: _,
        calendar: _,
        unknown: _,
        term_ends: _,
    } = State::at(checkpoint);
    let mut facts = Vec::new();
    for row in checkpoint.sessions.rows() {
        let id = id_in(row);
        of_session(id, decode(row), &mut facts);
        let name = checkpoint.sessions.name(id);
        facts.extend(name.map(|it| Fact::new(id, "name", (1, it), "its registration")));
        facts.extend(
            alarms
                .of(id)
                .map(|_| Fact::new(id, "alarm", count(true), "an alarm")),
        );
    }
    facts.extend(manifest.erasures.all().iter().copied().flat_map(of_erasure));
    for it in ledger.what_users_made().all() {
        let name = match it.undone {
            true => "the undoing of a workshop's replacement",
            false => "a workshop's replacement",
        };
        facts.push(Fact::new(
            it.session,
            ("workshop", it.key.0),
            count(1 + u8::from(it.undone)),
            name,
        ));
    }
    for id in mail.sessions_from(SessionId(0)) {
        facts.extend(of_mailbox(id, &mail));
    }
    facts
}

pub fn of_erasure(erasure: Erasure) -> impl Iterator<Item = Fact> {
    let Erasure {
        session,
        below,
        mail_before,
        flushes: _,
        at: _,
        asked: _,
    } = erasure;
    let bounds = [("erased reports", below), ("erased mail", mail_before.0)].into_iter();
    (bounds.filter(|it| it.1 > 0))
        .map(move |(which, it)| Fact::new(session, which, count(it), "an erasure"))
}

fn of_session(id: SessionId, session: Session, facts: &mut Vec<Fact>) {
    let Session {
        position,
        generation,
        public_key,
        revoked,
        // The vehicle's next connection makes these again.
        opened_at: _,
        supports: _,
        via: _,
        heard_s: _,
    } = session;
    if position.next > 0 {
        facts.push(Fact::new(
            id,
            "reports",
            (position.next, position.hash),
            Kind::Reports,
        ));
    }
    let keys = u64::from(generation.key_replacements());
    if keys > 0 {
        let key = public_key.map(|it| it.0);
        facts.push(Fact::new(id, "key", (keys, (keys, key)), "a new key"));
    }
    // Each new key has ended the last.
    match (revoked, keys) {
        (true, _) => facts.push(Fact::new(id, "ended keys", count(keys + 1), "a revocation")),
        (false, 1..) => facts.push(Fact::new(id, "ended keys", count(keys), Kind::Implied)),
        (false, 0) => {}
    }
}

pub fn of_mailbox(id: SessionId, all: &Mailboxes) -> Vec<Fact> {
    let mut facts = Vec::new();
    let Some(Mailbox {
        spent,
        spent_in_v2,
        letters: _,
        forgotten: _,
    }) = all.of(id)
    else {
        return facts;
    };
    let ended = |command: wire::CommandId, kind: Kind| {
        Fact::new(id, ("ended", command.0), count(true), kind)
    };
    let spent = spent.ids().chain(spent_in_v2.iter().map(|it| it.0));
    facts.extend(spent.map(|it| ended(it, "a command's end or cancellation".into())));
    for (letter, batch) in all.letters(id) {
        let Letter {
            batch: number,
            signature,
            progress,
            change: _,
            is_overtaken: _,
            is_offer_presumed: _,
            first_fed: _,
        } = letter;
        // A restore takes it that any pending one may have arrived.
        let Progress {
            state,
            result,
            may_have_arrived: _,
            changed: _,
            handled: _,
        } = progress;
        let (stage, name) = match (signature, state, result) {
            (Some(_), ..) => (1_u8, "a command"),
            (None, mail::State::Done, None) => (4, "an erasure"),
            (None, mail::State::Done | mail::State::Rejected, _) => (3, "a command's result"),
            (None, ..) => (2, "a command's end or cancellation"),
        };
        facts.push(Fact::new(id, ("letter", number), count(stage), name));
        if signature.is_none() {
            facts.push(ended(batch.heading.id, Kind::Implied));
        }
    }
    facts
}

/// `credentials` stand in for the record's own.
pub fn of_group(record: &GroupRecord, credentials: &CredentialList) -> Vec<Fact> {
    let GroupRecord {
        version,
        layout,
        signed,
        blocked_names,
        quota,
        autosplit,
        redundancy,
        left_stores,
        // A restored group has its own, or is given them by the operator.
        id: _,
        root: _,
        successor: _,
        schedule: _,
        key: _,
        flush_bytes: _,
        retention: _,
        archive: _,
        clock_steps: _,
        lists_every_left_store: _,
    } = record;
    let Statements {
        rollovers,
        credentials: _,
        // Likewise. An added site's vehicles are in its shard.
        series: _,
        unsafe_recoveries: _,
        recovery: _,
        prefixes: _,
        restoration: _,
        mandate: _,
        addresses: _,
    } = signed;
    let Layout {
        sites,
        spread,
        gathers,
        // The new group has other servers, and places its own shards.
        members: _,
        removed: _,
        unsafe_recoveries: _,
        control: _,
        shards: _,
        founding_prefixes: _,
        last_serials: _,
        reservations: _,
    } = &**layout;
    let setting = |name, value: &dyn Debug| {
        Fact::new(
            None,
            name,
            (*version, value),
            format!("a change of `{name}`"),
        )
    };
    let mut facts = vec![
        setting("quota", quota),
        setting("placement", &(spread, gathers)),
        setting("autosplit", autosplit),
        setting("redundancy", &redundancy.scheme),
        Fact::new(None, "root", count(rollovers.len() as u64), "a new root"),
    ];
    for site in sites.values() {
        // Those never change.
        let Site {
            name,
            zone,
            location: _,
            region: _,
        } = site;
        let what = format!("site {} or its zone", name.escape_debug());
        facts.push(Fact::new(None, ("site", name), (*version, zone), what));
    }
    for name in blocked_names.iter() {
        facts.push(Fact::new(
            None,
            ("blocked", name),
            count(true),
            "a blocked name",
        ));
    }
    for url in left_stores {
        let name = format!("a move of the archive from {}", url.escape_debug());
        facts.push(Fact::new(None, ("left", url), count(true), name));
    }
    facts.extend(credentials.iter().filter_map(of_credential));
    facts
}

fn of_credential(credential: &Credential) -> Option<Fact> {
    // A key's root and limits never change.
    let Credential {
        holder,
        serial,
        key,
        revoked,
        root: _,
        limits: _,
    } = credential;
    let name = match (holder, revoked, serial) {
        (Identity::Server(_), ..) => return None,
        (_, true, _) => format!("the revocation of {holder}"),
        (_, false, 0) => format!("the credential of {holder}"),
        (_, false, _) => format!("a new key for {holder}"),
    };
    let which = (
        holder.to_string(),
        holder.certifies_vehicles().then_some(key.0),
    );
    let level = 2 * u64::from(*serial) + u64::from(*revoked);
    Some(Fact::new(None, which, (level, (level, key.0)), name))
}

//! Which of a group's histories may change a store, and whether the group has left it.
//!
//! ```text
//! group-5f0c…/owners/2-9e41…    the second claim, by history 9e41…. With none, the store is the first history's
//! group-5f0c…/roll-call         a history that means to claim it, asking whether the owner is still running
//! group-5f0c…/answers/7c2a…/12  server 12 says that it is
//! group-5f0c…/left              the group has gone to another store
//! group-5f0c…/arrived           the group has come from another store, of which this began as a copy
//! ```
//!
//! Copies of a group's disks cannot tell a disaster from a rehearsal, and the running group may be out of their reach.
//! But both can reach the store. So can others, so claims and the note are tagged.

use std::{collections::BTreeSet, time::Duration};

use archive::{Error, Store};
use directory::{Archive, Directory, HistoryRank, Roots, ServerId};
use keys::{StoreKey, StoreTag};
use server::Backup;

/// A running group looks for a roll call about twice a second, and each of a small one's servers does in two.
pub const ROLL_CALL_LASTS: Duration = Duration::from_secs(6);
const CLAIM: &str = "claim";

/// How often each of a region's servers looks for a roll call. Those of a large one make two looks a second in all, if
/// they are all running.
pub fn seconds_between_looks(servers: usize) -> usize {
    (servers / 2).max(2)
}

/// The histories that have claimed a store, in order, each with its claim's number. The group's first needs no claim.
pub(crate) struct Owners(Vec<(u64, u64)>);

impl Owners {
    /// A claim that no server has tagged counts for nothing.
    pub fn read(store: &Store, directory: &Directory) -> Result<Self, Error> {
        let (group, roots) = (directory.group, &directory.roots());
        let listed = store.list(&format!("group-{group:016x}/owners"))?;
        let claims = BTreeSet::from_iter(listed.iter().filter_map(|it| {
            let (number, history) = it.name.split_once('-')?;
            Some((number.parse().ok()?, u64::from_str_radix(history, 16).ok()?))
        }));
        let mut owners = vec![(0, group)];
        for claim in claims {
            let path = claim_path(group, claim);
            let tag = match store.read_whole(&path) {
                Err(Error::Missing(_)) => continue,
                read => postcard::from_bytes::<StoreTag>(&read?),
            };
            if tag.is_ok_and(|it| is_genuine(&it, (group, roots), CLAIM, path.as_bytes())) {
                owners.push(claim);
            }
        }
        Ok(Self(owners))
    }

    fn last_claim(&self) -> (u64, u64) {
        self.0[self.0.len() - 1]
    }

    pub fn present(&self) -> u64 {
        self.last_claim().1
    }

    pub fn include(&self, history: u64) -> bool {
        self.0.iter().any(|it| it.1 == history)
    }

    /// Whether `history` is `ours`, or has had the store since `ours` last did.
    pub fn is_or_follows(&self, history: u64, ours: u64) -> bool {
        let turn = |history| self.0.iter().rposition(|it| it.1 == history);
        history == ours || turn(ours).is_some() && turn(history) > turn(ours)
    }
}

fn claim_path(group: u64, (number, history): (u64, u64)) -> String {
    format!("group-{group:016x}/owners/{number}-{history:016x}")
}

/// Any series' key will do, since these outlast a fresh rekey. So will the next root's, which a later history may have.
pub(crate) fn is_genuine(
    tag: &StoreTag,
    (group, roots): (u64, &Roots),
    kind: &str,
    bytes: &[u8],
) -> bool {
    let certificate = &tag.certificate;
    let is_successors = certificate.terms.group == group && certificate.is_from(&roots.successor());
    (is_successors || roots.have_certified(group, certificate)) && tag.covers(kind, bytes)
}

pub fn owner(store: &Store, directory: &Directory) -> Result<u64, Error> {
    Ok(Owners::read(store, directory)?.present())
}

/// Only after a roll call that nobody has answered.
pub fn claim(
    store: &Store,
    directory: &Directory,
    history: u64,
    key: &StoreKey,
) -> Result<(), Error> {
    let (last, _) = Owners::read(store, directory)?.last_claim();
    let path = claim_path(directory.group, (last.saturating_add(1), history));
    let tag = postcard::to_stdvec(&key.tag(CLAIM, path.as_bytes()));
    store.put(&path, &tag.expect("a vector never fills"))
}

/// What `server` writes to try a store.
pub fn probe_path(group: u64, token: u64, server: ServerId) -> String {
    format!("group-{group:016x}/probe-{token:016x}-{server}")
}

/// Asks whether any server of a group is still running. Those of any other `history` answer.
pub struct RollCall {
    pub group: u64,
    pub history: u64,
    pub token: u64,
}

impl RollCall {
    fn path(group: u64) -> String {
        format!("group-{group:016x}/roll-call")
    }

    fn answers(&self) -> String {
        format!("group-{:016x}/answers/{:016x}", self.group, self.token)
    }

    pub fn begin(&self, store: &Store) -> Result<(), Error> {
        let text = format!("{} {}", self.history, self.token);
        store.put(&Self::path(self.group), text.as_bytes())
    }

    pub fn under_way(store: &Store, group: u64) -> Result<Option<Self>, Error> {
        if !store.has_uncounted(&Self::path(group))? {
            return Ok(None);
        }
        let text = store.read_whole(&Self::path(group))?;
        let parse = || {
            let (history, token) = str::from_utf8(&text).ok()?.split_once(' ')?;
            let (history, token) = (history.parse().ok()?, token.parse().ok()?);
            Some(Self {
                group,
                history,
                token,
            })
        };
        Ok(parse())
    }

    pub fn answer(&self, store: &Store, server: ServerId) -> Result<(), Error> {
        store.put(&format!("{}/{server}", self.answers()), &[])
    }

    /// A group has one roll call at a time, so a later one cuts this short.
    pub fn stands(&self, store: &Store) -> Result<bool, Error> {
        Ok(Self::under_way(store, self.group)?.is_some_and(|it| it.token == self.token))
    }

    /// Returns the servers that have answered.
    pub fn end(&self, store: &Store) -> Result<Vec<ServerId>, Error> {
        if !self.stands(store)? {
            return Err(Error::Unavailable(
                "another command is claiming it too".into(),
            ));
        }
        self.answered(store)
    }

    /// Likewise, though another call may have cut this one short.
    pub fn answered(&self, store: &Store) -> Result<Vec<ServerId>, Error> {
        if self.stands(store)? {
            store.delete(&Self::path(self.group))?;
        }
        let answered = self.answers_so_far(store)?;
        for server in &answered {
            store.delete(&format!("{}/{server}", self.answers()))?;
        }
        Ok(answered)
    }

    /// The call goes on.
    pub fn answers_so_far(&self, store: &Store) -> Result<Vec<ServerId>, Error> {
        let answers = store.list(&self.answers())?;
        Ok(answers
            .iter()
            .filter_map(|it| it.name.parse().ok())
            .map(ServerId)
            .collect())
    }
}

/// The note of a move, in either of its stores. The group may come back, so a later backup there outdates the note.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Move {
    /// The history that moved, and the archive's last epoch before that.
    pub at: (HistoryRank, u64),
    /// The other store's URL. It is empty if there was to be no next one.
    pub other: String,
}

/// Which end of a [`Move`] a store is.
#[derive(Clone, Copy)]
pub enum End {
    Left,
    Arrived,
}

impl End {
    pub fn path(self, group: u64) -> String {
        match self {
            Self::Left => format!("group-{group:016x}/left"),
            Self::Arrived => format!("group-{group:016x}/arrived"),
        }
    }

    fn kind(self) -> &'static str {
        match self {
            Self::Left => "farewell",
            Self::Arrived => "arrival",
        }
    }
}

impl Move {
    pub fn new(history: HistoryRank, archive: Option<&Archive>, other: &str) -> Self {
        Self {
            at: (history, archive.map_or(0, |it| it.epoch)),
            other: other.into(),
        }
    }

    pub fn write(&self, store: &Store, end: End, group: u64, key: &StoreKey) -> Result<(), Error> {
        let ((root, date), epoch) = self.at;
        let text = format!("{root} {date} {epoch} {}", self.other);
        let tagged = postcard::to_stdvec(&(key.tag(end.kind(), text.as_bytes()), text));
        store.put(&end.path(group), &tagged.expect("a vector never fills"))
    }

    /// One that no server has tagged is an error, since it may have been put over a true one.
    pub fn read(store: &Store, end: End, group: u64, roots: &Roots) -> Result<Option<Self>, Error> {
        let tagged = match store.read_whole(&end.path(group)) {
            Err(Error::Missing(_)) => return Ok(None),
            read => read?,
        };
        let parse = || {
            let (tag, text) = postcard::from_bytes::<(StoreTag, String)>(&tagged).ok()?;
            is_genuine(&tag, (group, roots), end.kind(), text.as_bytes()).then_some(())?;
            let mut fields = text.splitn(4, ' ');
            let history = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            Some(Self {
                at: (history, fields.next()?.parse().ok()?),
                other: fields.next()?.replace(char::is_control, "?"),
            })
        };
        let damaged = || {
            Error::Invalid(format!(
                "{} is not as the group's servers wrote it, so someone else has written to the store. Find out whether the \
             group had moved to another store, and delete that note only if it had not",
                end.path(group)
            ))
        };
        parse().ok_or_else(damaged).map(Some)
    }

    /// The note that the group has left, as a server reads it. Whoever can forge one could as well have deleted a true
    /// one, and must not stop the group.
    pub(crate) fn farewell(store: &Store, directory: &Directory) -> Result<Option<Self>, Error> {
        Self::genuine(store, End::Left, directory)
    }

    /// Of a farewell: whether the group has since come back to the store, or begun another history.
    pub(crate) fn is_undone(&self, store: &Store, directory: &Directory) -> Result<bool, Error> {
        let arrival = Self::genuine(store, End::Arrived, directory)?;
        Ok(self.at.0 < directory.signed.history_rank()
            || arrival.is_some_and(|it| it.at >= self.at))
    }

    fn genuine(store: &Store, end: End, directory: &Directory) -> Result<Option<Self>, Error> {
        match Self::read(store, end, directory.group, &directory.roots()) {
            Err(Error::Invalid(_)) => Ok(None),
            note => note,
        }
    }

    /// Whether the group may have left since `directory` was its latest.
    pub fn is_news_to(&self, directory: &Directory) -> bool {
        let epoch = directory.archive.as_ref().map_or(0, |it| it.epoch);
        self.is_since(directory.signed.history_rank(), epoch)
    }

    /// Whether the group may have left since the archive's settings were at that epoch.
    pub fn is_since(&self, history: HistoryRank, epoch: u64) -> bool {
        self.at >= (history, epoch)
    }

    pub fn is_before(&self, backup: &Backup) -> bool {
        let epoch = backup.group.archive.as_ref().map_or(0, |it| it.epoch);
        self.at < (backup.group.signed.history_rank(), epoch)
    }

    /// Whether the backup is the last word of a history that never left, and a restore has since gone elsewhere.
    pub fn is_from_a_later_history_than(&self, backup: &Backup) -> bool {
        self.at.0 > backup.group.signed.history_rank()
    }
}

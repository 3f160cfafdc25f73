//! Which of a group's histories may change a store, and whether the group has left it.
//!
//! ```text
//! group-5f0c…/owners/2-9e41…    the second claim, by history 9e41…. With none, the store is the first history's
//! group-5f0c…/roll-call         a history that means to claim it, asking whether the owner is still running
//! group-5f0c…/answers/7c2a…/12  server 12 says that it is
//! group-5f0c…/left              the group has gone to another store
//! ```
//!
//! Copies of a group's disks cannot tell a disaster from a rehearsal, and the running group may be out of their reach.
//! But both can reach the store.

use archive::{Error, Store};
use directory::{Directory, HistoryRank, ServerId};
use server::Backup;

/// The number of the last claim, and the history that owns the store.
fn last_claim(store: &Store, group: u64) -> Result<(u64, u64), Error> {
    let listed = store.list(&format!("group-{group:016x}/owners"))?;
    let claims = listed.iter().filter_map(|it| {
        let (number, history) = it.name.split_once('-')?;
        Some((number.parse().ok()?, u64::from_str_radix(history, 16).ok()?))
    });
    Ok(claims.max().unwrap_or((0, group)))
}

pub fn owner(store: &Store, group: u64) -> Result<u64, Error> {
    Ok(last_claim(store, group)?.1)
}

/// Only after a roll call that nobody has answered.
pub fn claim(store: &Store, group: u64, history: u64) -> Result<(), Error> {
    let number = last_claim(store, group)?.0.saturating_add(1);
    store.put(
        &format!("group-{group:016x}/owners/{number}-{history:016x}"),
        &[],
    )
}

pub(crate) struct RollCall {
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

    /// Returns the servers that have answered.
    pub fn end(&self, store: &Store) -> Result<Vec<ServerId>, Error> {
        if Self::under_way(store, self.group)?.is_none_or(|it| it.token != self.token) {
            return Err(Error::Unavailable(
                "another command is claiming it too".into(),
            ));
        }
        store.delete(&Self::path(self.group))?;
        let answers = store.list(&self.answers())?;
        for answer in &answers {
            store.delete(&format!("{}/{}", self.answers(), answer.name))?;
        }
        Ok(answers
            .iter()
            .filter_map(|it| it.name.parse().ok())
            .map(ServerId)
            .collect())
    }
}

/// The note in a store that the group has left. It may come back, so a later backup there outdates the note.
pub struct Farewell {
    /// The history that left, and the archive's last epoch there.
    at: (HistoryRank, u64),
    /// The next store's URL. It is empty if there was to be none.
    pub to: String,
}

impl Farewell {
    pub fn path(group: u64) -> String {
        format!("group-{group:016x}/left")
    }

    pub(crate) fn write(store: &Store, directory: &Directory, to: &str) -> Result<(), Error> {
        let (root, date) = directory.signed.history_rank();
        let epoch = directory.archive.as_ref().map_or(0, |it| it.epoch);
        let text = format!("{root} {date} {epoch} {to}");
        store.put(&Self::path(directory.group), text.as_bytes())
    }

    pub fn read(store: &Store, group: u64) -> Result<Option<Self>, Error> {
        let text = match store.read_whole(&Self::path(group)) {
            Err(Error::Missing(_)) => return Ok(None),
            read => read?,
        };
        let parse = || {
            let mut fields = str::from_utf8(&text).ok()?.splitn(4, ' ');
            let history = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            Some(Self {
                at: (history, fields.next()?.parse().ok()?),
                to: fields.next()?.escape_debug().collect(),
            })
        };
        let damaged = || Error::Invalid(format!("{} cannot be read", Self::path(group)));
        parse().ok_or_else(damaged).map(Some)
    }

    pub fn is_before(&self, backup: &Backup) -> bool {
        let epoch = backup.group.archive.as_ref().map_or(0, |it| it.epoch);
        self.at < (backup.group.signed.history_rank(), epoch)
    }
}

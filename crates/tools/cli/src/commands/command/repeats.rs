//! Whether a command is a repeat. It is signed once, and where nobody can tell whether it has been, it is refused.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    sync::Once,
};

use anyhow::{Context, bail};
use api::commands::{Command, Commands, MAX_LIFE, Refused, RefusedVehicle};
use wire::SessionId;

use super::first_dates::{Dates, First, FirstDates};
use crate::{text, times};

/// What a sender's folder knows of one command.
pub struct Repeats<'a> {
    folder: &'a Path,
    record: FirstDates,
    /// Of the vehicles for which it has been signed.
    pub dates: HashMap<SessionId, Dates>,
    /// The vehicles for which another command has been signed under its id.
    taken: BTreeSet<SessionId>,
    /// See [`FirstDates::begin_ms`].
    begin_ms: Option<u64>,
    warning: Once,
}

impl<'a> Repeats<'a> {
    pub fn load(
        command: &Command<'_>,
        sessions: &[SessionId],
        folder: &'a Path,
    ) -> anyhow::Result<Self> {
        let record = FirstDates::of(command, folder);
        let unreadable = || format!("cannot read what has been sent from {}", folder.display());
        let (mut dates, mut taken) = (HashMap::new(), BTreeSet::new());
        for (session, first) in record.load(sessions).with_context(unreadable)? {
            match first {
                // A date from a clock that has since been mended would outrank the values that follow it.
                First::Same(it) if it.issued_ms > times::now().0 => {}
                First::Same(it) => _ = dates.insert(session, it),
                First::Another => _ = taken.insert(session),
            }
        }
        Ok(Self {
            folder,
            dates,
            taken,
            begin_ms: record.begin_ms().with_context(unreadable)?,
            record,
            warning: Once::new(),
        })
    }

    /// Takes out of `sessions` those whose id is taken, and refuses them as a mailbox that remembered it would.
    pub fn refuse_the_taken(&self, sessions: &mut Vec<SessionId>) -> Commands {
        let taken = sessions.extract_if(.., |it| self.taken.contains(it));
        Commands {
            refused: taken
                .map(|it| RefusedVehicle::new(it, Refused::IdTaken))
                .collect(),
            ..Commands::default()
        }
    }

    /// If so, whatever was signed before the folder's record began has expired.
    pub fn knows_all_that_may_live(&self) -> bool {
        (self.begin_ms).is_some_and(|it| times::now().since(api::WallTime(it)) > MAX_LIFE)
    }

    /// `seen` is a look for the command in mailboxes for which the folder has not signed it. This fails if one may have had
    /// it, from a time of which the folder knows nothing.
    pub fn ensure_it_is_new(&self, seen: &Commands) -> anyhow::Result<()> {
        let without_it = seen
            .refused
            .iter()
            .filter(|it| it.reason == Refused::NoSuchCommand);
        let without_it = without_it.count();
        match seen.unsure_since_ms {
            Some(date) if without_it > 0 && self.begin_ms.is_none_or(|it| it > date.0) => bail!(
                "nothing can tell whether this repeats a command that has been done or cancelled: the mailboxes of {} \
                 may have lost or forgotten one from around {}, and {} has no record from then. Repeat it from \
                 the folder that first sent it. If it has never been sent, give --new",
                text::count(without_it, "vehicle"),
                times::date(date),
                self.folder.display()
            ),
            _ => Ok(()),
        }
    }

    /// Call before any server sees the command. Credentials are often mounted read-only, and may send without a record.
    /// But a record with a hole would vouch for a repeat as new.
    pub fn save(&self, sessions: &[SessionId], dates: Dates) -> anyhow::Result<()> {
        let folder = self.folder.display();
        match self.record.save(sessions, dates) {
            Err(error) if self.begin_ms.is_some() => bail!(
                "cannot save the command's dates in {folder}: {error}; mend that, or leave `sent` and `sent.old` out of it"
            ),
            Err(error) => self.warning.call_once(|| {
                eprintln!(
                    "warning: cannot save the command's dates in {folder}: {error}; so a repeat is harmless only while its \
                     mailbox remembers it"
                )
            }),
            Ok(()) => {}
        }
        Ok(())
    }
}

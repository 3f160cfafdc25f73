//! What the surveyed disks held, arranged for looking up a session.

use rayon::prelude::*;
use wire::{Position, SessionId};
use workload::ServerName;

use crate::record::{Item, Lane, Record, Unreadable};

/// A search among a hundred million would miss the cache at every step. So it begins among every so-manyth session.
const STRIDE: usize = 64;

pub(crate) struct Copies {
    by_session: Vec<DiskCopy>,
    signposts: Vec<SessionId>,
}

/// How much of a session one disk held in one survey.
pub(crate) struct DiskCopy {
    pub(crate) survey: u32,
    pub(crate) server: ServerName,
    pub(crate) position: Position,
    session: SessionId,
}

impl Copies {
    pub(crate) fn read(record: &Record) -> Result<Self, Unreadable> {
        let mut by_session = record.gather(Lane::DISKS, |Item { subject, what, .. }| {
            let (server, session, position) = what;
            DiskCopy {
                survey: subject,
                server,
                position,
                session,
            }
        })?;
        by_session.par_sort_unstable_by_key(|copy| (copy.session, copy.survey, copy.server));
        // A disk that was recorded twice is still one disk.
        by_session.dedup_by_key(|copy| (copy.session, copy.survey, copy.server));
        Ok(Self {
            signposts: by_session
                .iter()
                .step_by(STRIDE)
                .map(|copy| copy.session)
                .collect(),
            by_session,
        })
    }

    pub(crate) fn of(&self, session: SessionId) -> impl Iterator<Item = &DiskCopy> {
        let passed = self.signposts.partition_point(|&it| it < session);
        self.by_session[passed.saturating_sub(1) * STRIDE..]
            .iter()
            .skip_while(move |copy| copy.session < session)
            .take_while(move |copy| copy.session == session)
    }
}

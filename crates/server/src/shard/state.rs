//! The part of a shard's replicated state that every replica keeps up to date: all but the sessions.

use bytes::Bytes;
use context::GroupTime;
use serde::{Deserialize, Serialize};

use super::{
    Command, Ledger,
    calendar::Calendar,
    entry::{Records, dated_from},
    timeline::Timeline,
};
use crate::encoding;

/// It covers the roll too.
const CHECKPOINT_VERSION: u8 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub ledger: Ledger,
    /// The time of the latest entry.
    pub time: GroupTime,
    pub reports: u64,
    pub timeline: Timeline,
    pub calendar: Calendar,
}

impl State {
    /// Returns the entry as it is to be kept, and whether it asks for a cut.
    pub fn apply(&mut self, entry: &Bytes) -> (Bytes, bool) {
        let entry = dated_from(self.time.max(self.timeline.last_cut_end()), entry);
        let mut header =
            Records::of(&entry).expect("a log entry is of an unknown version; upgrade this server");
        let (previous_time, previous_era) = (self.time, self.ledger.era);
        self.time = header.time;
        self.calendar.add_entry(self.time, header.offset);
        if header.reports > 0 {
            self.reports += u64::from(header.reports);
            self.timeline.add_reports(self.time);
        }
        let mut cut = false;
        for command in header.commands() {
            cut |= matches!(command, Command::Cut | Command::Expire { .. });
            self.ledger.apply(command);
        }
        if self.ledger.era != previous_era {
            self.calendar.add_blackout(previous_time..self.ledger.era.began());
        }
        (entry, cut)
    }

    pub fn encode(&self) -> Bytes {
        encoding::to_bytes(&(CHECKPOINT_VERSION, self))
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let (CHECKPOINT_VERSION, state) = encoding::take::<(u8, Self)>(&mut bytes)? else { return None };
        bytes.is_empty().then_some(state)
    }
}

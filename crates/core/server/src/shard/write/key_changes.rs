//! When a leader ends its shard's keys or tickets: at a rekey, a new series, a blackout or an unsafe recovery.

use directory::Restoration;
use keys::{ClockOffset, GroupTime, WallTime};
use wire::SignedHandshakeKey;

use super::{
    epochs::{Epochs, Grace},
    leader::{Leader, LeaderView},
};
use crate::{
    context::Context,
    shard::state::{Command, ledger::ColdCopy, retirement::Retirement},
    time::{Era, Stamp},
};

impl Leader {
    pub fn epochs(&self, time: GroupTime, cx: &Context) -> Epochs {
        Epochs::new(
            &self.ledger,
            self.grace.steps(time),
            &cx.directory().schedule,
            time,
        )
    }

    /// Comes before anything is drafted. The calendar takes the span that leads up to an era's first entry for
    /// a blackout, so that entry must be dated in the new era, and must be the first that is.
    pub fn follow_clock(&mut self, stamp: Stamp, date: WallTime, cx: &Context) {
        let (offset_before, offset) = (
            self.draft.offset(),
            ClockOffset::between(stamp.time(), date),
        );
        self.draft.follow_clock(stamp.time(), offset);

        let version = cx.directory().group_version();
        if version > self.ledger.version {
            self.draft_command(Command::Upgrade(version));
        }
        if let Some(Restoration {
            history, copied_in, ..
        }) = cx.directory().restoration()
            && history != self.ledger.history
        {
            let same = self.ledger.copy.filter(|it| it.taken_in == copied_in);
            let copy = same.unwrap_or(ColdCopy {
                taken_in: copied_in,
                until: stamp.time(),
            });
            self.draft_command(Command::Restored { history, copy });
            if !self.mail.was_imported_in(history) {
                self.hold_all_mail(stamp.time(), date);
            }
        }
        let key = cx.directory().seeds.handshake_key();
        let has_begun = self.ledger.era != Era::default();
        if has_begun && stamp.era != self.ledger.era {
            if cx.clock.has_counted_since(self.ledger.era) {
                self.draft_command(Command::EnterEra(stamp.era));
            } else {
                self.end_keys(stamp, offset_before);
            }
        }
        let are_too_old = self
            .ledger
            .retirement
            .is_some_and(|it| it.cannot_wait(offset));
        if !has_begun || are_too_old || !self.ledger.has_reached(key) {
            self.end_tickets(key, stamp.era, cx);
        }
    }

    /// Nobody knows how long a blackout lasted, so any key may be past its 10 s. Vehicles have been told of no
    /// step beyond the present one, so one more, with no grace, ends the keys of every period.
    fn end_keys(&mut self, stamp: Stamp, offset_before: ClockOffset) {
        let retirement = Retirement::begin(self.ledger.retirement, offset_before, stamp.time());
        self.grace = Grace::default();
        self.draft_command(Command::Retire {
            era: stamp.era,
            retirement: Some(retirement),
        });
    }

    pub fn retire_tickets(&mut self, view: &LeaderView<'_>) {
        if let Some(due) = self
            .ledger
            .retirement
            .filter(|it| it.is_step_due(view.time))
        {
            self.grace.begin(view.time);
            let (era, retirement) = (self.ledger.era, due.after_step(view.time));
            self.command(Command::Retire { era, retirement }, view);
        }
    }

    fn end_tickets(&mut self, key: &SignedHandshakeKey, era: Era, cx: &Context) {
        let series = Some(*key).filter(|key| !self.ledger.has_reached(key));
        let rollovers = series.map_or_else(Vec::new, |_| cx.directory().signed.rollovers.clone());
        self.grace = Grace::default();
        self.draft_command(Command::EndTickets {
            series,
            rollovers,
            era,
        });
    }

    /// After an unsafe recovery, skips every grant and every key that the lost entries could have got to.
    pub fn allow_for_loss(&mut self, view: &LeaderView<'_>, cx: &Context) {
        let count = cx.layout().unsafe_recoveries.count;
        if count > self.ledger.unsafe_recoveries() {
            self.end_tickets(cx.directory().latest_key(), self.ledger.era, cx);
            let history = cx.directory().history();
            self.command(Command::UnsafeRecovery { count, history }, view);
            let (steps, since) = (&cx.directory().clock_steps, view.state.whole_until());
            for dates in view.state.unseen_dates(steps, since, view.time) {
                self.command(Command::LoseDates(dates), view);
            }
            self.hold_all_mail(view.time, view.date);
        }
    }

    pub(super) fn rekey(&mut self, id: u64, view: &LeaderView<'_>) {
        self.grace.begin(view.time);
        self.command(
            Command::Rekey {
                id,
                period: view.epochs.period,
            },
            view,
        );
    }
}

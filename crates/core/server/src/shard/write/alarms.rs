//! How a leader raises and clears [alarms](crate::shard::state::alarms).

use types::{Alarm, GatewayPart};
use wire::{Position, SessionId, ShortSeq};

use super::leader::{Leader, LeaderView};
use crate::{
    messages::{Packet, Reply},
    shard::state::{
        Command, State,
        session::{Session, spoilt},
    },
};

/// A vehicle is further behind than this only if it rebooted while it sent a backlog. See
/// journal/bug-3290-a-late-list-erased-later-reports.md.
const MOST_BEHIND: u64 = 4096;

/// Firmware of 0.1.0 sends no position. But if a welcome differs from its own, it opens the ticket with an empty packet, which
/// has the number of its first unacknowledged report. That counts only as its first word after a possible loss.
pub(super) fn implied_by(
    opening: &Packet<'_>,
    session: &Session,
    state: &State,
) -> Option<Position> {
    // A vehicle that has no position sends 0, and a receiver gives that for a preface.
    let says_one = opening.reports.0.is_empty() && opening.first.0 != 0;
    let next = count_beyond(session.position.next, opening.first).filter(|_| says_one)?;
    may_have_lost(opening.session, session, state).then(|| Position {
        next,
        ..Position::default()
    })
}

/// Whether the session has saved nothing since the shard may have lost reports.
fn may_have_lost(id: SessionId, session: &Session, state: &State) -> bool {
    state.unconfirmed_for(id, session).is_some() || Some(session.heard_from()) < state.last_loss()
}

/// The count that ends in `low` bits, unless that may be one that has yet to catch up with `saved`.
fn count_beyond(saved: u64, low: ShortSeq) -> Option<u64> {
    let least = saved.saturating_sub(MOST_BEHIND);
    Some(least + u64::from(low.0.wrapping_sub(least as u16))).filter(|it| *it > saved)
}

impl Leader {
    /// A gateway's part begins where the gateway was last told that the session stood. That counts only as its first word
    /// after a possible loss, since at any other time it may have sent a part too early.
    pub(super) fn raise_alarm_for_a_part(
        &mut self,
        part: &GatewayPart,
        session: &Session,
        view: &LeaderView<'_>,
    ) {
        let id = part.session;
        let is_known = |at: Position| {
            let alarm = view.state.alarms.of(id);
            alarm.is_some_and(|it| {
                it.found == { session.position }.next && it.acknowledged == at.next
            })
        };
        if let Some(acknowledged) = part.expected.filter(|_| !part.is_a_claim())
            && { session.position }.lacks_some_of(acknowledged)
            && { session.position } != spoilt(acknowledged)
            && may_have_lost(id, session, view.state)
            && !is_known(acknowledged)
        {
            self.raise_alarm_if_behind(id, session, acknowledged, view);
        }
    }

    /// For a vehicle, call it only for the packet that commits a ticket. No replay does that, and tickets are metered. The vehicle
    /// forgets `acknowledged` at that packet's ack, which waits for the same commit as the alarm.
    #[cold]
    pub(super) fn raise_alarm_if_behind(
        &mut self,
        id: SessionId,
        session: &Session,
        acknowledged: Position,
        view: &LeaderView<'_>,
    ) {
        let position = session.position;
        if position.lacks_some_of(acknowledged) {
            let alarm = Alarm {
                found: position.next,
                acknowledged: acknowledged.next,
                raised: view.date,
            };
            let raised = view.state.new_alarm(id, alarm, session.heard_by());
            self.command(Command::RaiseAlarm(id, raised), view);
            // The table learns of it from the backup.
            self.back_up_soon();
        }
    }

    pub(super) fn clear_alarms(
        &mut self,
        session: Option<SessionId>,
        view: &LeaderView<'_>,
    ) -> Option<Reply> {
        let is_ours = session.is_none_or(|it| self.stage.accepts(it));
        is_ours.then(|| {
            self.command(Command::ClearAlarms(session), view);
            self.back_up_soon();
            Reply::Done
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3292.
    #[test]
    fn old_firmware_is_ahead_unless_it_is_just_behind() {
        let count = |saved, own: u64| count_beyond(saved, ShortSeq(own as u16));
        for saved in [1, 5000, 200_000] {
            for lost in [1, 32_768, 61_439] {
                assert_eq!(count(saved, saved + lost), Some(saved + lost));
            }
            for behind in [0, 1, saved.min(MOST_BEHIND)] {
                assert_eq!(count(saved, saved - behind), None);
            }
        }
    }
}

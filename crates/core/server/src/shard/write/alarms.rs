//! How a leader raises and clears [alarms](crate::shard::state::alarms).

use types::Alarm;
use wire::{Position, SessionId};

use super::leader::{Leader, LeaderView};
use crate::{
    messages::{Packet, Reply},
    shard::state::{Command, State, session::Session},
};

/// Firmware of 0.1.0 sends no position. But if a welcome differs from its own, it opens the ticket with an empty packet, which
/// has the number of its first unacknowledged report. That counts only as its first word after a possible loss.
pub(super) fn implied_by(
    opening: &Packet<'_>,
    session: &Session,
    state: &State,
) -> Option<Position> {
    // A vehicle that has no position sends 0, and a receiver gives that for a preface.
    let says_one = opening.reports.0.is_empty() && opening.first.0 != 0;
    let next = (opening.first.nearest(session.position.next))
        .filter(|it| says_one && *it > session.position.next)?;
    let may_have_lost = state.unconfirmed_for(opening.session, session).is_some()
        || Some(session.heard_from()) < state.last_loss();
    may_have_lost.then(|| Position {
        next,
        ..Position::default()
    })
}

impl Leader {
    /// Call it only for the packet that commits a ticket. No replay does that, and tickets are metered. The vehicle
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

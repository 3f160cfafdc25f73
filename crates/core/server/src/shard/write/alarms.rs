//! How a leader raises and clears [alarms](crate::shard::state::alarms).

use types::Alarm;
use wire::{Position, SessionId};

use super::leader::{Leader, LeaderView};
use crate::{
    messages::Reply,
    shard::state::{Command, session::Session},
};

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

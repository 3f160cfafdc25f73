//! Packets under the old key are accepted for at most 10 seconds after a rekey.
//!
//! A key is replaced by the first of three things: an ack to its session under a newer key, `rekey_period_s`
//! of use, or the success of a `rekey` that was issued after its first use. One key is newer than another if
//! the vehicle first used it later, which needs no trust in what servers call their epochs.

use std::time::Duration;

use super::{Check, Findings};
use crate::{
    context::RunContext,
    history::History,
    record::{Key, Packet, Seen, Time},
};

pub(super) const GRACE: Duration = Duration::from_secs(10);

struct Life {
    key: Key,
    replaced: Time,
    replaced_by: &'static str,
}

pub(super) fn check(context: &RunContext, history: &History, findings: &mut Findings) {
    let lives = lives(context, history);
    let outlived = |key: Key, reached: Time| {
        lives
            .iter()
            .find(|life| life.key == key)
            .filter(|life| reached > life.replaced + GRACE)
    };

    let mut offline = false;
    for item in history.seen {
        let tried = match &item.what {
            Seen::Sent(packet) if !offline => outlived(packet.key, arrival(item.at, packet)),
            Seen::Replayed(key) => outlived(*key, item.at),
            Seen::Offline | Seen::Online => {
                offline = item.what == Seen::Offline;
                None
            }
            _ => None,
        };
        findings.examined(Check::OldKeys, tried.iter().count());
    }

    for answer in history.answers.iter().filter(|answer| answer.took_key()) {
        if let Some(reached) = answer
            .replayed
            .or(answer.packet.map(|(sent, packet)| arrival(sent, packet)))
            && let Some(life) = outlived(answer.ack.key, reached)
        {
            let evidence = format!(
                "its key of epoch {} was replaced at {} by {}, yet a {} that came {:.3} s later was acknowledged",
                life.key.epoch,
                context.clock(life.replaced),
                life.replaced_by,
                if answer.replayed.is_some() {
                    "replay"
                } else {
                    "packet"
                },
                reached.since(life.replaced).as_secs_f64(),
            );
            findings.fail(Check::OldKeys, history, evidence);
        }
    }
}

/// The earliest that a packet can have reached a server.
fn arrival(sent: Time, packet: &Packet) -> Time {
    sent + Duration::from_micros(packet.transit_us.into())
}

/// The session's keys, oldest first.
fn lives(context: &RunContext, history: &History) -> Vec<Life> {
    let mut lives: Vec<Life> = Vec::new();
    for item in history.seen {
        if let Seen::Sent(Packet { key, .. }) = item.what
            && !lives.iter().rev().any(|life| life.key == key)
        {
            let mut life = Life {
                key,
                replaced: item.at + context.workload.cluster.rekey_period,
                replaced_by: "age",
            };
            for rekey in context.rekeys.iter().filter(|rekey| rekey.start > item.at) {
                life.replace(rekey.end, "a forced rekey");
            }
            lives.push(life);
        }
    }
    for answer in history.answers.iter().filter(|answer| answer.took_key()) {
        let older = lives
            .iter()
            .rposition(|life| life.key == answer.ack.key)
            .unwrap_or(0);
        lives[..older]
            .iter_mut()
            .for_each(|life| life.replace(answer.at, "an ack under a newer key"));
    }
    lives
}

impl Life {
    fn replace(&mut self, at: Time, by: &'static str) {
        if at < self.replaced {
            (self.replaced, self.replaced_by) = (at, by);
        }
    }
}

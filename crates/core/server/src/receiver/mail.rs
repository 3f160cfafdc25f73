//! A receiver's part in commands to vehicles: it passes on what a vehicle asks of its mailbox, and seals the answer.

use keys::AckSealer;
use wire::{ACK_BYTES, Ack, Body, Clock, ExtrasBuf, LONG_ACK_BYTES, MailRequest, Outcome, Reply};

use super::{
    Receiver,
    pending::{About, ToAnswer},
};
use crate::messages::Mail;

/// A clock, which extras must follow, and [`wire::Waiting`].
const WAITING_BYTES: usize = 10 + 3;

/// What an empty packet asks of the mailbox, without its padding.
#[inline]
pub(super) fn request_in(body: &Body<'_>) -> Option<Box<ExtrasBuf>> {
    let request = (body.reports.len() == 0).then(|| MailRequest::in_extras(body.extras.clone()))?;
    Some(Box::new(request?.to_extras()))
}

impl Receiver {
    /// Keeps each with its packet, for the verdict that comes with it.
    pub fn on_mail(&mut self, mail: Vec<(u64, Mail)>) {
        for (id, mail) in mail {
            if let Some(About::Packet {
                packet,
                verdict: None,
                ..
            }) = self.pending.get_mut(id).map(|it| &mut it.about)
            {
                packet.mail = Some(Box::new(mail));
            }
        }
    }
}

/// The datagram that takes the place of `ack`. `None` if that would be longer than the packet: a later ack will tell.
#[cold]
pub(super) fn seal(
    packet: &ToAnswer,
    ack: Ack,
    clock: Clock,
    sealer: &mut AckSealer,
) -> Option<Vec<u8>> {
    let Outcome::Saved { saved_now, .. } = ack.outcome else {
        return None;
    };
    let (key, room) = (&packet.ack_key, usize::from(packet.bytes));
    let reply = match packet.mail.as_deref()? {
        Mail::Reply(body) => sealer.seal_mail(key, packet.packet_number, body).ok()?,
        Mail::Waiting(waiting) => {
            let is_short = saved_now == packet.reports && saved_now > 0;
            if WAITING_BYTES + if is_short { ACK_BYTES } else { LONG_ACK_BYTES } > room {
                return None;
            }
            let clock = Some(clock);
            let ack = sealer.prepare(key, &Ack { clock, ..ack }, packet.reports);
            let reply: Reply = ack.ok()?.seal_with(&waiting.to_extras().iter());
            reply.to_vec()
        }
    };
    Some(reply).filter(|it| it.len() <= room)
}

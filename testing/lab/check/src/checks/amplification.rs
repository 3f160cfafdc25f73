//! Nobody gets back more bytes than they sent, so a forged source address buys an attacker nothing.

use super::{Check, Findings, finding::Victim};
use crate::{
    context::RunContext,
    history::History,
    record::{Attack, Item},
};

pub(super) fn check_vehicle(context: &RunContext, history: &History, findings: &mut Findings) {
    for answer in &history.answers {
        let Some((_, packet)) = answer.packet else {
            continue;
        };
        findings.examined(Check::NoAmplification, 1);
        let (sent, got) = (packet.bytes, answer.datagram.bytes);
        if got > sent {
            let evidence = format!(
                "a packet of {sent} bytes drew an ack of {got} at {}",
                context.clock(answer.at)
            );
            findings.fail(Check::NoAmplification, history, evidence);
        }
    }
}

/// `attacks` is all that happened at one address. Its balance must never go into profit, which also
/// catches two short replies to one datagram.
pub(super) fn check_attacker(
    context: &RunContext,
    attacks: &[Item<Attack>],
    findings: &mut Findings,
) {
    let (mut sent, mut got) = (0, 0);
    for item in attacks {
        match item.what {
            Attack::Sent { bytes, .. } => {
                findings.examined(Check::NoAmplification, 1);
                sent += u64::from(bytes);
            }
            Attack::Answered(datagram) => got += u64::from(datagram.bytes),
        }
        if got > sent {
            let (address, at) = (item.subject, context.clock(item.at));
            let evidence = format!(
                "by {at} the attacker's address {address} had sent {sent} bytes and got {got}"
            );
            return findings.fail(Check::NoAmplification, Victim(None), evidence);
        }
    }
}

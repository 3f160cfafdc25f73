//! Remembers whose packed reports the shards have lately had no use for, so that one vehicle cannot fill a link.
//!
//! A packet can unpack to dozens of times its length, and only a leader knows that its reports are revoked, over
//! their quota, out of place or saved already. So each session may waste only so much. Beyond that its packets go
//! without their reports, and still get the leader's own verdict, which says what the session needs next.
//!
//! Anyone can replay a vehicle's packets, and so use up its allowance. The packets that have what it needs next have
//! an allowance of their own, which keeps its backlog moving. They must be under the key that the leader last took, or
//! a tracker that has been replaced could use that up too.

use std::{collections::BTreeMap, time::Duration};

use types::TokenBucket;
use wire::{Epoch, Generation, SessionId};

use super::pending::{Passage, ToAnswer};
use crate::messages::Verdict;

/// A packet that unpacks to no more than this many times its length costs its sender about what it costs a link.
const HARMLESS_GROWTH: u16 = 2;
/// Of each allowance. Both together are a hundredth of a link of 50 Mbit/s.
const BYTES_A_SECOND: u32 = 32 << 10;
/// That comes to more than a vehicle has in flight, so to lose every ack of a flight costs it nothing.
const BURST: Duration = Duration::from_secs(16);
/// A flood that has ended is forgotten within this long.
const MAX_OWED: Duration = Duration::from_secs(60);
/// About 6 MB. Beyond this, further sessions are not held to an allowance until some have paid.
const MAX_SESSIONS: usize = 65_536;

#[derive(Default)]
pub(super) struct Waste(BTreeMap<SessionId, Account>);

#[derive(Default)]
struct Account {
    whole: TokenBucket,
    awaited: TokenBucket,
    /// The low bits of the first report that is neither saved nor awaited, as far as is known here, and the key
    /// of the packet that was told so.
    next: Option<(u16, Key)>,
}

type Key = (Generation, Epoch);

impl Waste {
    pub fn passage_of(&mut self, packet: &ToAnswer, now: Duration) -> Passage {
        let account = has_grown(packet).then(|| self.0.get_mut(&packet.session));
        let Some(account) = account.flatten().filter(|it| it.whole.owed(now) > BURST) else {
            return Passage::Whole;
        };
        let is_in_it = |(next, key): (u16, Key)| {
            key == key_of(packet) && next.wrapping_sub(packet.first.0) < packet.reports.into()
        };
        if account.next.is_some_and(is_in_it) && account.awaited.owed(now) <= BURST {
            account.next = Some((packet.end(), key_of(packet)));
            Passage::Awaited
        } else {
            Passage::Emptied
        }
    }

    /// `forwarded` is how many of the packet's reports went to the leader.
    pub fn on_verdict(
        &mut self,
        packet: &ToAnswer,
        (passage, forwarded): (Passage, u8),
        verdict: Verdict,
        now: Duration,
    ) {
        let (saved, next) = match verdict {
            _ if !has_grown(packet) => return,
            // The group's trouble, and not the vehicle's.
            Verdict::Busy { .. } => return,
            Verdict::Saved {
                position,
                saved_now,
                ..
            } => (saved_now, Some(position.next)),
            Verdict::Gap { next } => (0, Some(next)),
            _ => (0, None),
        };
        let wasted = forwarded.saturating_sub(saved);
        if wasted > 0 && self.0.len() < MAX_SESSIONS {
            self.0.entry(packet.session).or_default();
        }
        let Some(account) = self.0.get_mut(&packet.session) else {
            return;
        };
        if saved == 0 {
            account.next = next.map(|it| (it as u16, key_of(packet))).or(account.next);
        }
        let allowance = match passage {
            Passage::Awaited => &mut account.awaited,
            _ => &mut account.whole,
        };
        let bytes = u32::from(packet.plain_bytes) * u32::from(wasted) / u32::from(packet.reports);
        if allowance.owed(now) < MAX_OWED {
            allowance.spend(Duration::from_secs(bytes.into()) / BYTES_A_SECOND, now);
        }
    }

    /// Forgets the sessions that owe nothing.
    pub fn tick(&mut self, now: Duration) {
        (self.0).retain(|_, it| !(it.whole.owed(now) + it.awaited.owed(now)).is_zero());
    }
}

fn key_of(packet: &ToAnswer) -> Key {
    (packet.generation, packet.epoch)
}

fn has_grown(packet: &ToAnswer) -> bool {
    packet.reports > 0 && packet.plain_bytes / HARMLESS_GROWTH > packet.bytes
}

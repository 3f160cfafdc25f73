//! What a shard remembers apart from its sessions.

use std::collections::VecDeque;

use context::GroupTime;
use directory::{REPLICAS, ServerId};
use serde::{Deserialize, Serialize};
use wire::Epoch;

use crate::clock::Era;

/// More than a period has steps for. A rekey is repeated to every shard for as long as any is down,
/// and each repeat of one that had been forgotten would use up another step.
const REKEYS_REMEMBERED: usize = 256;

/// Few, to leave steps for forced rekeys. A key would have to sit out this many blackouts to live again.
pub(crate) const FIRST_STEPS: u8 = 16;

/// A grant's number is a count of write-offs and then this many bits: 16 million starts of a server.
const GRANT_BITS: u32 = 24;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// No older key is accepted, but for the grace that only a leader's memory holds.
    pub floor: Epoch,
    /// The era of group time in which keys at or above the floor were handed out.
    pub era: Era,
    /// The step at which each scheduled period begins. It changes with the era, because vehicles may
    /// have begun to use the next period's key during a blackout that group time then undercounts.
    pub first_step: u8,
    pub rekeys: VecDeque<u64>,
    /// The number of the next range of nonces to be granted.
    grants: u32,
    /// The placement that the shard is moving to. Because it is in the log, a new leader with an
    /// older directory cannot move it back onto a server that has since deleted its replica.
    pub aim: Option<Aim>,
    /// Each cut lets go of the cuts whose reports all lie before this.
    pub expire_before: GroupTime,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Aim {
    pub revision: u32,
    pub target: [ServerId; REPLICAS],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Command {
    /// `rekey` names the operator's command that asked for it, if one did.
    RaiseFloor {
        floor: Epoch,
        era: Era,
        rekey: Option<u64>,
    },
    GrantNonces,
    Aim(Aim),
    /// Ends the present cut with this entry.
    Cut,
    /// Likewise, having raised [`Ledger::expire_before`].
    Expire {
        before: GroupTime,
    },
    /// The group's `count`-th write-off may have lost entries from just before this one.
    WriteOff {
        count: u8,
    },
}

impl Ledger {
    /// The latest of the group's write-offs that this shard has had to allow for.
    pub fn write_offs(&self) -> u8 {
        (self.grants >> GRANT_BITS) as u8
    }

    /// `None` once the next write-off's numbers would be reached. Any other shard can grant instead.
    pub fn next_grant(&self) -> Option<u32> {
        (self.grants.trailing_ones() < GRANT_BITS).then_some(self.grants)
    }

    pub fn apply(&mut self, command: Command) {
        match command {
            Command::RaiseFloor { floor, era, rekey } => {
                if era != self.era {
                    self.first_step = (self.first_step + 1) % FIRST_STEPS;
                }
                (self.floor, self.era) = (floor, era);
                self.rekeys.extend(rekey);
                if self.rekeys.len() > REKEYS_REMEMBERED {
                    self.rekeys.pop_front();
                }
            }
            Command::GrantNonces => self.grants += 1,
            Command::Aim(aim) => self.aim = Some(aim),
            Command::WriteOff { count } => self.grants = u32::from(count) << GRANT_BITS,
            Command::Cut => {}
            Command::Expire { before } => self.expire_before = before,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_stop_short_of_the_numbers_that_a_write_off_would_skip_to() {
        let mut ledger = Ledger { grants: (1 << GRANT_BITS) - 2, ..Ledger::default() };
        let last = ledger.next_grant().unwrap();
        ledger.apply(Command::GrantNonces);
        assert_eq!((ledger.next_grant(), ledger.write_offs()), (None, 0));

        ledger.apply(Command::WriteOff { count: 1 });
        assert!(ledger.next_grant() > Some(last));
    }
}

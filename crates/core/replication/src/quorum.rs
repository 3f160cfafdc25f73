//! The one definition of a quorum, for votes, commits, reads and leases alike.
//!
//! It is public so that the model in `testing/models/quorum` checks this very code.

use std::collections::BTreeSet;

use directory::{LogPosition, ServerId};
use serde::{Deserialize, Serialize};

/// A majority of five, and the number of copies that an ack promises.
pub(crate) const MAJORITY: usize = 3;

/// How far a replica's memory can be relied on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum RecoveryState {
    /// It began with no log, a damaged one or a known copy, and has never been marked recovered since. Entries alone do
    /// not change that, because a deposed leader may have sent them. A disk that another has replaced counts the same.
    #[default]
    Blank,
    /// Its log was once complete, but it has restarted, perhaps on an old copy.
    Recovering,
    /// It has been marked recovered since it started.
    Recovered,
}

/// How far one replica has said that it has got: in the log, in heartbeat rounds, or 1 for a vote.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    pub reached: u64,
    pub recovery: RecoveryState,
}

/// What the directory says about a log's servers. It is one value because a removal lowers the quorum
/// of every membership that the log has ever had, so it must come with word of which are superseded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// An operator's word is the only thing that excuses a server. To us, a dead server and two restarts
    /// look just like a server that is cut off with the only good copy, and two old disks.
    pub removed: BTreeSet<ServerId>,
    /// The removed servers that the group may go on without, even if that loses committed entries.
    pub abandoned: BTreeSet<ServerId>,
    /// Every server that may have a replica, member or not. No other may lead, unless this is empty.
    pub holders: BTreeSet<ServerId>,
    /// Where the log last finished a move. No log that ends before this may lead.
    pub settled_at: LogPosition,
}

impl Roster {
    /// Whether so many of `voters` are removed that they may have been a quorum by themselves.
    pub(crate) fn leaves_short(&self, voters: &BTreeSet<ServerId>) -> bool {
        voters.difference(&self.removed).count() < MAJORITY
    }
}

/// The furthest point that a quorum has reached in each of `halves`. There are two while voters change.
///
/// `excused` is the voter, if any, of which [`is_excused`](crate::absence::is_excused) holds.
pub fn reached<'a>(
    halves: impl IntoIterator<Item = &'a BTreeSet<ServerId>>,
    roster: &Roster,
    excused: Option<ServerId>,
    claim_of: impl Fn(ServerId) -> Claim,
) -> u64 {
    let in_half = |half: &BTreeSet<ServerId>| {
        let left = || half.difference(&roster.removed).copied();
        let claims = left().map(&claim_of);
        if !roster.leaves_short(half) {
            let without = |away| reached_among(left().filter(|&id| id != away).map(&claim_of));
            reached_among(claims).max(excused.map_or(0, without))
        } else if half
            .intersection(&roster.removed)
            .all(|id| roster.abandoned.contains(id))
        {
            claims.map(|claim| claim.reached).min().unwrap_or(0)
        } else {
            0
        }
    };
    halves.into_iter().map(in_half).min().unwrap_or(0)
}

/// Three recovered replicas, or every one if at least three are not blank.
///
/// "Every one" alone says nothing about *which* five. A log leaves five voters behind only once three of
/// them have saved that it does. Those three may then be wiped or removed, while the other two were away
/// and still believe in the old five. With three that are not blank, at least one remembers the move.
fn reached_among(claims: impl Iterator<Item = Claim>) -> u64 {
    let (mut by_all, mut not_blank) = (u64::MAX, 0);
    let mut best_recovered = [0; MAJORITY];
    for claim in claims {
        by_all = by_all.min(claim.reached);
        not_blank += usize::from(claim.recovery != RecoveryState::Blank);
        if claim.recovery == RecoveryState::Recovered && claim.reached > best_recovered[0] {
            best_recovered[0] = claim.reached;
            best_recovered.sort_unstable();
        }
    }
    if not_blank < MAJORITY {
        0
    } else {
        by_all.max(best_recovered[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::Membership;

    /// Server `n` claims `claims[n - 1]`, and is recovering if that is negative.
    fn reached_by(membership: &Membership, removed: &[u16], claims: &[i64]) -> u64 {
        reached_despite(
            membership,
            &Roster {
                removed: servers(removed),
                ..Roster::default()
            },
            claims,
        )
    }

    fn reached_despite(membership: &Membership, roster: &Roster, claims: &[i64]) -> u64 {
        reached(membership.halves(), roster, None, |id| {
            let claim = claims[usize::from(id.0) - 1];
            let recovery = if claim > 0 {
                RecoveryState::Recovered
            } else {
                RecoveryState::Recovering
            };
            Claim {
                reached: claim.unsigned_abs(),
                recovery,
            }
        })
    }

    fn servers(ids: &[u16]) -> BTreeSet<ServerId> {
        ids.iter().copied().map(ServerId).collect()
    }

    fn five() -> Membership {
        Membership::of([1, 2, 3, 4, 5].map(ServerId))
    }

    #[test]
    fn a_quorum_is_three_recovered_replicas_or_all_five() {
        assert_eq!(reached_by(&five(), &[], &[9, 8, 7, 0, 0]), 7);
        assert_eq!(reached_by(&five(), &[], &[9, 9, -9, -9, 0]), 0);
        assert_eq!(reached_by(&five(), &[], &[9, 9, -9, -9, 4]), 4);
        assert_eq!(reached_by(&five(), &[], &[-9, -8, -7, -6, -5]), 5);
    }

    #[test]
    fn removed_servers_are_not_waited_for_but_are_never_copies() {
        assert_eq!(reached_by(&five(), &[4, 5], &[-9, -8, -7, 0, 0]), 7);
        assert_eq!(reached_by(&five(), &[5], &[9, 9, 0, 0, 9]), 0);
        assert_eq!(reached_by(&five(), &[3, 4, 5], &[9, 9, 9, 9, 9]), 0);
    }

    #[test]
    fn blank_and_removed_voters_together_may_number_two() {
        let is_quorum = |blank: &[u16], removed| {
            let roster = Roster {
                removed: servers(removed),
                ..Roster::default()
            };
            let recovery = |id: ServerId| {
                if blank.contains(&id.0) {
                    RecoveryState::Blank
                } else {
                    RecoveryState::Recovered
                }
            };
            reached(five().halves(), &roster, None, |id| Claim {
                reached: 1,
                recovery: recovery(id),
            }) > 0
        };
        assert!(is_quorum(&[1, 2], &[]) && is_quorum(&[1], &[2]));
        assert!(
            !is_quorum(&[1, 2, 3], &[]) && !is_quorum(&[1, 2], &[3]) && !is_quorum(&[1], &[2, 3])
        );
    }

    #[test]
    fn fewer_than_three_are_a_quorum_only_if_all_the_rest_are_abandoned() {
        let reached = |removed, abandoned| {
            let roster = Roster {
                removed: servers(removed),
                abandoned: servers(abandoned),
                ..Roster::default()
            };
            reached_despite(&five(), &roster, &[9, -8, 7, 7, 7])
        };
        assert_eq!(reached(&[3, 4, 5], &[3, 4, 5]), 8);
        assert_eq!(reached(&[3, 4, 5], &[3, 4]), 0);
        assert_eq!(reached(&[2, 3, 4, 5], &[3, 4, 5]), 0);
        assert_eq!(reached(&[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]), 0);
    }

    #[test]
    fn a_joint_membership_needs_a_quorum_of_each_half() {
        let joint = Membership {
            outgoing: five().voters,
            ..Membership::of([3, 4, 5, 6, 7].map(ServerId))
        };
        assert_eq!(reached_by(&joint, &[], &[0, 2, 9, 9, -9, 9, 9]), 2);
        assert_eq!(reached_by(&joint, &[], &[9, 9, 9, 9, -9, 3, 0]), 3);
    }
}

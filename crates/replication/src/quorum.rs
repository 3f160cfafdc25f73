//! The one definition of a quorum, for votes, commits, reads and leases alike.

use std::collections::BTreeSet;

use directory::ServerId;

use crate::membership::Membership;

/// A majority of five, and the number of copies that an ack promises.
pub(crate) const MAJORITY: usize = 3;

/// How far one replica has said that it has got: in the log, in heartbeat rounds, or 1 for a vote.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Claim {
    pub reached: u64,
    pub trusted: bool,
}

/// An operator's word is the only thing that excuses a server. To us, a dead server and two restarts
/// look just like a server that is cut off with the only good copy, and two old disks.
#[derive(Default)]
pub(crate) struct Excused {
    pub removed: BTreeSet<ServerId>,
    /// The removed servers that the group may go on without, even if that loses committed entries.
    pub written_off: BTreeSet<ServerId>,
}

impl Excused {
    /// Whether so many of `voters` are removed that they may have been a quorum by themselves.
    pub fn leaves_short(&self, voters: &BTreeSet<ServerId>) -> bool {
        voters.difference(&self.removed).count() < MAJORITY
    }
}

/// The furthest point that a quorum has reached, in both halves if the membership is joint.
pub(crate) fn reached(
    membership: &Membership,
    excused: &Excused,
    claim_of: impl Fn(ServerId) -> Claim,
) -> u64 {
    let in_half = |half: &BTreeSet<ServerId>| {
        let claims = half.difference(&excused.removed).map(|&id| claim_of(id));
        if !excused.leaves_short(half) {
            reached_among(claims)
        } else if half.intersection(&excused.removed).all(|id| excused.written_off.contains(id)) {
            claims.map(|claim| claim.reached).min().unwrap_or(0)
        } else {
            0
        }
    };
    membership.halves().map(in_half).min().unwrap_or(0)
}

/// Three trusted replicas, or every one.
fn reached_among(claims: impl Iterator<Item = Claim>) -> u64 {
    let mut by_all = u64::MAX;
    let mut best_trusted = [0; MAJORITY];
    for claim in claims {
        by_all = by_all.min(claim.reached);
        if claim.trusted && claim.reached > best_trusted[0] {
            best_trusted[0] = claim.reached;
            best_trusted.sort_unstable();
        }
    }
    by_all.max(best_trusted[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Server `n` claims `claims[n - 1]`, and is doubtful if that is negative.
    fn reached_by(membership: &Membership, removed: &[u16], claims: &[i64]) -> u64 {
        reached_despite(membership, &Excused { removed: servers(removed), ..Excused::default() }, claims)
    }

    fn reached_despite(membership: &Membership, excused: &Excused, claims: &[i64]) -> u64 {
        reached(membership, excused, |id| {
            let claim = claims[usize::from(id.0) - 1];
            Claim { reached: claim.unsigned_abs(), trusted: claim > 0 }
        })
    }

    fn servers(ids: &[u16]) -> BTreeSet<ServerId> {
        ids.iter().copied().map(ServerId).collect()
    }

    fn five() -> Membership {
        Membership::of([1, 2, 3, 4, 5].map(ServerId))
    }

    #[test]
    fn a_quorum_is_three_trusted_replicas_or_all_five() {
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
    fn fewer_than_three_are_a_quorum_only_if_all_the_rest_are_written_off() {
        let reached = |removed, written_off| {
            let excused = Excused { removed: servers(removed), written_off: servers(written_off) };
            reached_despite(&five(), &excused, &[9, -8, 7, 7, 7])
        };
        assert_eq!(reached(&[3, 4, 5], &[3, 4, 5]), 8);
        assert_eq!(reached(&[3, 4, 5], &[3, 4]), 0);
        assert_eq!(reached(&[2, 3, 4, 5], &[3, 4, 5]), 0);
        assert_eq!(reached(&[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]), 0);
    }

    #[test]
    fn a_joint_membership_needs_a_quorum_of_each_half() {
        let joint = Membership { outgoing: five().voters, ..Membership::of([3, 4, 5, 6, 7].map(ServerId)) };
        assert_eq!(reached_by(&joint, &[], &[0, 2, 9, 9, -9, 9, 9]), 2);
        assert_eq!(reached_by(&joint, &[], &[9, 9, 9, 9, -9, 3, 0]), 3);
    }
}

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

/// The furthest point that a quorum has reached, in both halves if the membership is joint.
pub(crate) fn reached(
    membership: &Membership,
    removed: &BTreeSet<ServerId>,
    claim_of: impl Fn(ServerId) -> Claim,
) -> u64 {
    // An operator's word is the only thing that excuses a server. To us, a dead server and two
    // restarts look just like a server that is cut off with the only good copy, and two old disks.
    let in_half = |half: &BTreeSet<ServerId>| reached_among(half.difference(removed).map(|&id| claim_of(id)));
    let incoming = in_half(&membership.voters);
    if membership.is_joint() { incoming.min(in_half(&membership.outgoing)) } else { incoming }
}

/// Three trusted replicas, or every one of at least three.
fn reached_among(claims: impl Iterator<Item = Claim>) -> u64 {
    let (mut count, mut by_all) = (0, u64::MAX);
    let mut best_trusted = [0; MAJORITY];
    for claim in claims {
        count += 1;
        by_all = by_all.min(claim.reached);
        if claim.trusted && claim.reached > best_trusted[0] {
            best_trusted[0] = claim.reached;
            best_trusted.sort_unstable();
        }
    }
    if count < MAJORITY { 0 } else { by_all.max(best_trusted[0]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Server `n` claims `claims[n - 1]`, and is doubtful if that is negative.
    fn reached_by(membership: &Membership, removed: &[u16], claims: &[i64]) -> u64 {
        reached(membership, &removed.iter().copied().map(ServerId).collect(), |id| {
            let claim = claims[usize::from(id.0) - 1];
            Claim { reached: claim.unsigned_abs(), trusted: claim > 0 }
        })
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
    fn a_joint_membership_needs_a_quorum_of_each_half() {
        let joint = Membership { outgoing: five().voters, ..Membership::of([3, 4, 5, 6, 7].map(ServerId)) };
        assert_eq!(reached_by(&joint, &[], &[0, 2, 9, 9, -9, 9, 9]), 2);
        assert_eq!(reached_by(&joint, &[], &[9, 9, 9, 9, -9, 3, 0]), 3);
    }
}

//! Gives a restored shard the endings of histories that it does not go on from.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use directory::{Erasure, Piece, Segment};
use keys::{GroupTime, WallTime};
use wire::{Fingerprint, SessionId};

use crate::{
    Refill,
    sources::{Merged, stretch},
};
use server::{
    Backup,
    state::{State, endings::Witness, foreign_erasure::Reach, session_snapshot::decode},
};

/// Takes out of `bases` the shards that only a lost history had, and keeps what they ended. Likewise for `outranked`
/// backups, which may be all that is left of such a history.
pub fn keep_the_present_history(bases: &mut Merged, outranked: Vec<Backup>) {
    let mut present = BTreeMap::from_iter(bases.iter().map(|(id, it)| (*id, &it.0)));
    server::pedigree::retain_present(&mut present, |it| it);
    let present = BTreeSet::from_iter(present.into_keys());
    let lost = Vec::from_iter(bases.extract_if(.., |id, _| !present.contains(id)));
    for (_, (theirs, _)) in &lost {
        name_the_reports_of(theirs, bases);
    }
    for theirs in lost.into_iter().map(|(_, it)| it.0).chain(outranked) {
        take_endings_of(&theirs, bases);
    }
    hand_down_erasures(bases);
}

/// If an unsafe recovery forgot its split, the shard that went on in its place leaves out its reports.
fn name_the_reports_of(lost: &Backup, bases: &mut Merged) {
    let theirs = State::at(&lost.checkpoint);
    let heir = (lost.group.layout.ancestry(lost.shard)).find(|it| bases.contains_key(it));
    if let Some((base, refill)) = heir.and_then(|it| bases.get_mut(&it))
        && base.group.signed.history_rank() == lost.group.signed.history_rank()
        && theirs.timeline.end > theirs.inherited_until
    {
        refill.get_or_insert_default().leaves_out_reports = true;
    }
}

fn take_endings_of(lost: &Backup, bases: &mut Merged) {
    let theirs = State::at(&lost.checkpoint);
    let mut later_stages = Vec::new();
    let mut shared = BTreeSet::from_iter(bases.keys().copied());
    shared.retain(|it| lost.group.layout.shards.contains_key(it));
    let family = bases
        .values_mut()
        .filter(|it| it.0.shard.prefix() == lost.shard.prefix());
    // A child's id is above its parent's, and it has the last word on its sessions' keys.
    for (base, refill) in family.rev() {
        let ours = State::at(&base.checkpoint);
        // A child's own log knows of no unsafe recovery from before it began.
        let (history, recoveries) = stretch(&ours, &base.group);
        let recoveries = recoveries.max(base.group.layout.unsafe_recoveries.count);
        let order = stretch(&theirs, &lost.group).cmp(&(history, recoveries));
        if order.is_lt() || order.is_eq() && base.shard == lost.shard {
            let mut restored = super::read(base);
            let mut ended =
                restored.take_endings_of(&theirs, &lost.checkpoint, Witness::Lost, None);
            ended.retain(|id| !later_stages.iter().any(|it: &super::Stage| it.has_had(*id)));
            let is_later = !shared.contains(&base.shard);
            let (mut erasures, outnumbered) = (restored.foreign_erasures, restored.outnumbered);
            // Only that ancestor knows where the history was given up, and it hands them down.
            if is_later && (base.group.layout.ancestry(base.shard)).any(|it| shared.contains(&it)) {
                erasures.clear();
            }
            if !ended.is_empty() || !erasures.is_empty() || !outnumbered.is_empty() {
                let refill = refill.get_or_insert_default();
                refill.ended.extend(ended);
                refill.outnumbered.extend(outnumbered);
                (refill.foreign_erasures).extend(
                    erasures
                        .into_iter()
                        .map(|it| if is_later { it.only_of_mail() } else { it }),
                );
            }
        }
        later_stages.push(ours.stage);
    }
}

/// The other history may not have split where ours did.
fn hand_down_erasures(bases: &mut Merged) {
    for id in Vec::from_iter(bases.keys().copied()) {
        let ancestors = bases[&id].0.group.layout.ancestry(id).skip(1);
        let theirs = ancestors.filter_map(|it| bases.get(&it)?.1.as_ref());
        let mut theirs = Vec::from_iter(theirs.flat_map(|it| it.foreign_erasures.clone()));
        // Only that history's own child can tell whether an erasure left some of its reports.
        let own = bases[&id].1.iter().flat_map(|it| &it.foreign_erasures);
        theirs.retain(|it| !own.clone().any(|own| own.says_more_than(it)));
        for it in (theirs.iter_mut()).filter(|it| it.reach == Reach::OnlyItsNumbers) {
            *it = it.clone().only_of_mail();
        }
        if let Some((_, refill)) = bases.get_mut(&id).filter(|_| !theirs.is_empty()) {
            refill
                .get_or_insert_default()
                .foreign_erasures
                .extend(theirs);
        }
    }
}

/// One part of a segment, whose reports are to be shown.
pub struct PartToRead {
    pub segment: Segment,
    pub positions: Range<GroupTime>,
    pub part: Piece,
}

/// How many reports some sessions had before some positions. A child needs those of the positions in its ancestors.
#[derive(Default)]
pub struct EarlierCounts {
    counts: BTreeMap<(SessionId, GroupTime), u64>,
    /// The first report that has been seen to follow the date of an erasure.
    spared: BTreeMap<(SessionId, WallTime), u64>,
}

impl Refill {
    /// As those histories have them.
    pub fn erasures_of_other_histories(&self) -> impl Iterator<Item = Erasure> {
        self.foreign_erasures.iter().map(|it| it.erasure)
    }

    /// Call after [`Self::plan`], and for a parent before its children.
    /// `read` shows the session, number and position of each report that it can find.
    pub fn take_foreign_erasures<E>(
        &self,
        base: &mut Backup,
        EarlierCounts {
            counts: earlier,
            spared,
        }: &mut EarlierCounts,
        mut read: impl FnMut(PartToRead, &mut dyn FnMut(SessionId, u64, GroupTime)) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.foreign_erasures.is_empty() {
            return Ok(());
        }
        let state = State::at(&base.checkpoint);
        // How many reports each session had before each position.
        let mut counts = BTreeMap::<SessionId, BTreeMap<GroupTime, Option<u64>>>::new();
        // Where each date at which an erasure stops came for the last time.
        let mut dates = BTreeMap::<SessionId, Vec<(WallTime, GroupTime)>>::new();
        for it in &self.foreign_erasures {
            let asked = counts.entry(it.erasure.session).or_default();
            asked.insert(it.ends_at(&state), Some(0));
            if let Reach::AllIfWholeAt(parted) = it.reach {
                asked.insert(parted, Some(0));
            }
            if let Some((date, comings)) = it.erasure.asked.until.zip(it.comings(&state)) {
                asked.insert(comings.start, Some(0));
                let session = base.checkpoint.sessions.get(it.erasure.session).map(decode);
                if session.is_some_and(|it| it.heard_by() >= comings.end) {
                    (dates.entry(it.erasure.session).or_default()).push((date, comings.end));
                }
            }
        }
        let inherited = BTreeMap::from_iter(server::inherited_at(&base.checkpoint));
        for (&id, asked) in &mut counts {
            let Some(session) = base.checkpoint.sessions.get(id).map(decode) else {
                continue;
            };
            for (at, count) in asked {
                let is_over = session.heard_by() < *at || state.reports_end() <= *at;
                *count = is_over.then_some(session.position.next);
            }
        }
        for &segment in state.manifest.segments().iter().rev() {
            let positions =
                state.timeline.start_of(segment.id.first)..state.timeline.end_of(segment.id.last);
            let is_open =
                |(at, count): (&GroupTime, &Option<_>)| count.is_none() && *at > positions.start;
            let open = counts.iter().filter(|(_, it)| it.iter().any(is_open));
            let later = (dates.iter()).filter(|(_, it)| it.iter().any(|it| it.1 < positions.end));
            let wanted = open.map(|it| it.0).chain(later.map(|it| it.0));
            for part in BTreeSet::from_iter(wanted.map(|id| Piece::of(*id))) {
                let positions = positions.clone();
                read(
                    PartToRead {
                        segment,
                        positions,
                        part,
                    },
                    &mut |session, seq, position| {
                        let asked = counts.get_mut(&session).into_iter().flatten();
                        for (_, count) in asked.filter(|(at, _)| position < **at) {
                            *count = (*count).max(Some(seq + 1));
                        }
                        let dates = dates.get(&session).into_iter().flatten();
                        for &(date, _) in dates.filter(|it| it.1 <= position) {
                            let first = spared.entry((session, date)).or_insert(seq);
                            *first = seq.min(*first);
                        }
                    },
                )?;
            }
        }
        for (session, asked) in counts {
            for (at, count) in asked {
                let from_its_parent = inherited
                    .get(&session)
                    .filter(|_| at >= state.inherited_until);
                if let Some(count) = count.or(from_its_parent.copied()) {
                    earlier.insert((session, at), count);
                }
            }
        }
        let mut restored = super::read(base);
        for it in &self.foreign_erasures {
            let (session, below) = (it.erasure.session, it.below);
            // A report that no source has is then refused as lost, which is true too.
            let count_at = |at| earlier.get(&(session, at)).copied().unwrap_or(0);
            let most = match it.reach {
                Reach::All => u64::MAX,
                Reach::AllIfWholeAt(parted) if below >= count_at(parted) => u64::MAX,
                // Its numbers settle what the dates leave open, as where a report is missing or the clocks have stepped.
                Reach::Until(date) => {
                    let later = spared.get(&(session, date));
                    let later = later.filter(|_| !it.erasure.takes_in_more());
                    let dated = it.comings(&state).map_or(0, |it| count_at(it.start));
                    dated.max(later.map_or(below, |it| below.min(*it)))
                }
                _ => below,
            };
            restored.erase_as(it, count_at(it.ends_at(&state)).min(most));
        }
        (base.checkpoint, base.tag) = (restored.into_checkpoint(), None);
        Ok(())
    }
}

/// The sessions that other sources have ended. `made` gives the keys that the authority has made for a session, in order.
pub fn sessions_to_revoke<'a>(
    bases: impl Iterator<Item = (&'a Backup, &'a Option<Refill>)> + Clone,
    made: impl Fn(SessionId) -> Vec<Fingerprint>,
) -> BTreeSet<SessionId> {
    let refills = bases.clone().flat_map(|it| it.1);
    let mut outnumbered = Vec::from_iter(refills.clone().flat_map(|it| it.outnumbered.clone()));
    if !outnumbered.is_empty() {
        let new_keys = |it: (&Backup, _)| State::at(&it.0.checkpoint).ledger.new_keys;
        let noted = Vec::from_iter(bases.clone().map(new_keys));
        // A child comes after its parent, so it has the last word.
        let keys = bases.flat_map(|it| server::key_records_at(&it.0.checkpoint));
        let keys = BTreeMap::from_iter(keys.map(|it| (it.session, (it.public_key, it.key_serial))));
        outnumbered.retain(|(lost, given_at)| {
            let (key, count) = keys.get(&lost.session).copied().unwrap_or_default();
            let made = made(lost.session);
            let is_given_later = (noted.iter())
                .any(|it| it.last_of(lost.session) > Some(*given_at))
                && !(lost.revoked && key == lost.public_key);
            // Before group version 4, no shard noted that.
            let is_made_later = key != lost.public_key
                && made.last() == key.as_ref()
                && lost.public_key.is_some_and(|it| made.contains(&it));
            count < lost.key_serial && !is_given_later && !is_made_later
        });
    }
    let ended = refills.flat_map(|it| it.ended.iter().copied());
    ended
        .chain(outnumbered.iter().map(|it| it.0.session))
        .collect()
}

#[cfg(test)]
mod tests {
    use wire::{PublicKey, ShardId};

    use super::*;
    use server::{
        Checkpoint, Flush, GroupRecord,
        state::{
            Command,
            entry::{Draft, Record},
        },
        test_group,
    };

    const VAN: SessionId = SessionId(7);

    /// The van was given another key at each of those times.
    fn backup(times: &[u8], are_noted: bool) -> Backup {
        let (shard, mut draft) = (ShardId(0), Draft::after(GroupTime(1), Default::default()));
        let mut state = State::new(shard);
        for &time in times {
            let (session, public_key) = (VAN, Fingerprint::of(VAN, PublicKey([time; 32])));
            draft.push(&Record::ReplaceKey {
                session,
                public_key,
            });
            state.time = GroupTime(time.into());
            if are_noted {
                state.ledger.apply(&Command::NoteNewKey(VAN, state.time));
            }
        }
        let start = Checkpoint {
            state: state.encode(),
            ..Checkpoint::default()
        };
        Backup {
            shard,
            rank: Default::default(),
            date: Default::default(),
            group: GroupRecord::of(&test_group::founding()),
            checkpoint: Flush::new(vec![draft.finish()], start).make_quietly(),
            tag: None,
        }
    }

    fn is_revoked(ours: &[u8], lost: &[u8], are_noted: bool) -> bool {
        is_revoked_beside(backup(ours, are_noted), &backup(lost, are_noted))
    }

    fn is_revoked_beside(ours: Backup, lost: &Backup) -> bool {
        let mut bases = Merged::from([(ShardId(0), (ours, None))]);
        take_endings_of(lost, &mut bases);
        sessions_to_revoke(bases.values().map(|it| (&it.0, &it.1)), |_| Vec::new()).contains(&VAN)
    }

    /// Bug 1747.
    #[test]
    fn a_lost_history_with_more_keys_ends_only_one_from_before_its_last() {
        assert!(is_revoked(&[10], &[10, 20], true));
        assert!(is_revoked(&[10], &[10, 20], false));
        assert!(!is_revoked(&[30], &[10, 20], true));
    }

    #[test]
    fn a_key_that_was_given_since_the_recovery_stays_though_the_lost_clocks_were_fast() {
        let is_revoked = |given_at| {
            let mut ours = backup(&[given_at], true);
            let mut state = State::at(&ours.checkpoint);
            let (count, history) = (1, 0);
            state
                .ledger
                .apply(&Command::UnsafeRecovery { count, history });
            let cut = directory::Cut {
                flush: 0,
                settled: 0,
                end: GroupTime(0),
                at: GroupTime(25),
                history,
                recovery: count,
                is_inherited: false,
            };
            std::sync::Arc::make_mut(&mut state.manifest).cuts.push(cut);
            ours.checkpoint.state = state.encode();
            is_revoked_beside(ours, &backup(&[10, 200], true))
        };
        assert_eq!([10, 30].map(is_revoked), [true, false]);
    }

    /// A limit: nothing says which came last, and the other mistake would let in a thief.
    #[test]
    fn a_key_from_before_the_upgrade_is_revoked_even_if_it_is_the_later() {
        assert!(is_revoked(&[30], &[10, 20], false));
    }
}

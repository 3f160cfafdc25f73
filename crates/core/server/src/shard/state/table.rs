//! A map from session ids, laid out so that a batch of lookups waits for memory only once.
//!
//! A busy shard's table is far larger than the cache, and each replica looks up every report in one.
//! The standard map finds an entry by two reads, the second of which depends on the first. Here a
//! session is in one cache line whose place follows from its id alone, so a whole batch can be fetched
//! side by side.

use std::mem;

use wire::SessionId;

use crate::prefetch::prefetch_start;

/// Fuller than this, a search would too often run on into lines that were not fetched.
const MAX_PERCENT_FULL: usize = 70;
/// Fuller than this, it [evicts](Table::make_room_for) what it can, so that it seldom has to grow.
const EVICT_FROM_PERCENT_FULL: usize = 55;
const SLOTS_TO_EVICT_FROM: usize = 8;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct WholeLine;

#[derive(Clone, Copy)]
#[repr(align(16))]
pub(crate) struct QuarterLine;

#[derive(Clone, Copy)]
struct Slot<T, Size>(Option<(SessionId, T)>, [Size; 0]);

/// A session is in its home slot, or in the first that was free after it.
pub(crate) struct Table<T, Size = WholeLine> {
    slots: Vec<Slot<T, Size>>,
    len: usize,
}

impl<T: Copy, Size: Copy> Table<T, Size> {
    pub fn with_room_for(sessions: usize) -> Self {
        const {
            assert!(
                size_of::<Slot<T, Size>>() == align_of::<Size>(),
                "a session must fit in its share of a cache line"
            )
        };
        let slots = (sessions * 100 / MAX_PERCENT_FULL + 1).next_power_of_two();
        Self {
            slots: vec![Slot(None, []); slots],
            len: 0,
        }
    }

    pub fn get(&self, id: SessionId) -> Option<&T> {
        self.slots[self.place(id)]
            .0
            .as_ref()
            .map(|(_, session)| session)
    }

    /// Adds the session as `first` gives it, if it is not here.
    #[inline]
    pub fn get_or_add(&mut self, id: SessionId, first: impl FnOnce() -> T) -> &mut T {
        if (self.len + 1) * 100 > self.slots.len() * MAX_PERCENT_FULL {
            self.grow();
        }
        let place = self.place(id);
        let slot = &mut self.slots[place].0;
        self.len += usize::from(slot.is_none());
        &mut slot.get_or_insert_with(|| (id, first())).1
    }

    /// If the table is getting full, removes the spare sessions that lie where `id` is about to be added.
    pub fn make_room_for(&mut self, id: SessionId, is_spare: impl Fn(&T) -> bool) {
        if self.len * 100 > self.slots.len() * EVICT_FROM_PERCENT_FULL {
            for nth in (0..SLOTS_TO_EVICT_FROM).rev() {
                let place = self.wrap(self.home(id) + nth);
                if self.slots[place].0.is_some_and(|(_, it)| is_spare(&it)) {
                    self.remove_at(place);
                }
            }
        }
    }

    /// Moves back each later session that a search would otherwise no longer reach.
    fn remove_at(&mut self, mut free: usize) {
        let mut place = self.wrap(free + 1);
        while let Some((id, _)) = self.slots[place].0 {
            let [from_home, from_free] =
                [self.home(id), free].map(|it| self.wrap(place.wrapping_sub(it)));
            if from_home >= from_free {
                (self.slots[free], free) = (self.slots[place], place);
            }
            place = self.wrap(place + 1);
        }
        self.slots[free].0 = None;
        self.len -= 1;
    }

    pub fn prefetch(&self, id: SessionId) {
        let home = self.home(id);
        prefetch_start(&self.slots[home]);
        prefetch_start(&self.slots[self.wrap(home + 1)]);
    }

    /// Where the session is, or would go. Some slot is always free.
    fn place(&self, id: SessionId) -> usize {
        let mut place = self.home(id);
        while self.slots[place].0.is_some_and(|(there, _)| there != id) {
            place = self.wrap(place + 1);
        }
        place
    }

    /// Session ids are certified by the root, so nobody can choose them to collide.
    fn home(&self, id: SessionId) -> usize {
        let spread = id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(spread) * self.slots.len() as u128) >> 64) as usize
    }

    fn wrap(&self, place: usize) -> usize {
        place & (self.slots.len() - 1)
    }

    fn grow(&mut self) {
        let doubled = vec![Slot(None, []); self.slots.len() * 2];
        for (id, session) in mem::replace(&mut self.slots, doubled)
            .into_iter()
            .filter_map(|slot| slot.0)
        {
            let place = self.place(id);
            self.slots[place] = Slot(Some((id, session)), []);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_map_would_at_every_size() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut sessions, mut expected) = (
            Table::<u64>::with_room_for(0),
            BTreeMap::<SessionId, u64>::new(),
        );
        for _ in 0..20_000 {
            // Few enough that many come again, and scattered enough to collide.
            let id = SessionId(rng.random_range(0..10_000_u64).pow(4));
            assert_eq!(sessions.get(id), expected.get(&id));
            sessions.prefetch(id);
            *sessions.get_or_add(id, || 0) += 1;
            *expected.entry(id).or_default() += 1;
            assert_eq!(sessions.len, expected.len());
        }
        expected
            .iter()
            .for_each(|(id, count)| assert_eq!(sessions.get(*id), Some(count)));
    }

    #[test]
    fn sessions_that_come_and_go_do_not_make_it_grow_and_no_other_is_lost() {
        const NEEDED: u64 = 450;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let ids = Vec::from_iter((0..20_000).map(|_| SessionId(rng.random())));
        let mut sessions = Table::<u64>::with_room_for(0);
        for (nth, &id) in (0..).zip(&ids) {
            sessions.make_room_for(id, |it| it + NEEDED < nth);
            sessions.get_or_add(id, || nth);
            let oldest = nth.saturating_sub(NEEDED);
            assert_eq!(sessions.get(ids[oldest as usize]), Some(&oldest));
        }
        assert_eq!(sessions.slots.len(), 1024);
    }
}

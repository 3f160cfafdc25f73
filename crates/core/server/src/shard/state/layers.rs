//! A session snapshot in two layers, so that a flush need not copy or write the sessions that it has left alone.
//!
//! The *base* has every session as of some earlier flush, and later snapshots share it. Over it lie the sessions that
//! have changed since. A flush *folds* the two into a new base once carrying that layer along has cost as much as a fold
//! does. Replicas need not fold alike, since peers and backups are given a snapshot as if it had one layer.

use std::{iter, sync::Arc};

use bytes::Bytes;
use directory::GroupVersion;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use types::Names;
use wire::SessionId;

use super::{
    names_encoding,
    session_snapshot::{self, Row, id_in},
    snapshot_encoding,
};
use crate::prefetch::prefetch;

/// A shard's sessions as of a flush, and the names of those that have been registered. A copy is cheap.
#[derive(Clone, Default)]
pub struct SessionSnapshot {
    base: Arc<Layer>,
    changed: Arc<Layer>,
    len: usize,
    /// How many sessions the last flush changed.
    last_changed: usize,
    /// How many rows flushes have copied without changing them, since the base was made.
    carried: usize,
}

#[derive(Default)]
struct Layer {
    rows: Bytes,
    /// As [lines](names_encoding).
    names: Arc<Names>,
    /// Ids are hashes, so equal spans of them have a few rows each. This is where each span's rows begin.
    starts: Vec<u32>,
    first: u64,
    span_bits: u32,
}

impl Layer {
    /// `rows` may be a peer's, and out of order. Some are then not found.
    fn new(rows: Bytes, names: Arc<Names>) -> Arc<Self> {
        let all = session_snapshot::rows(&rows);
        let [first, last] = [all.first(), all.last()].map(|row| row.map_or(0, |it| id_in(it).0));
        let bits_in = |number: u64| u64::BITS - number.leading_zeros();
        let width = last.wrapping_sub(first);
        let span_bits = bits_in(width).saturating_sub(bits_in(all.len() as u64 / 2).max(1));
        let mut starts = vec![0; (width >> span_bits) as usize + 2];
        for row in all {
            let span = id_in(row).0.wrapping_sub(first).min(width) >> span_bits;
            starts[span as usize + 1] += 1;
        }
        (1..starts.len()).for_each(|span| starts[span] += starts[span - 1]);
        Arc::new(Self {
            rows,
            names,
            starts,
            first,
            span_bits,
        })
    }

    fn rows(&self) -> &[Row] {
        session_snapshot::rows(&self.rows)
    }

    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.names.iter().next().is_none()
    }

    /// The few rows among which `id` would be.
    #[inline]
    fn near(&self, id: SessionId) -> &[Row] {
        let span = id.0.wrapping_sub(self.first) >> self.span_bits;
        match self.starts.get(span as usize..) {
            Some(&[start, end, ..]) => &self.rows()[start as usize..end as usize],
            _ => &[],
        }
    }

    #[inline]
    fn get(&self, id: SessionId) -> Option<&Row> {
        let near = self.near(id);
        Some(&near[near.binary_search_by_key(&id, id_in).ok()?])
    }

    fn after(&self, id: Option<SessionId>) -> &[Row] {
        &self.rows()[self.rows().partition_point(|row| Some(id_in(row)) <= id)..]
    }
}

impl SessionSnapshot {
    /// Of one layer. `rows` are in order of id.
    pub fn new(rows: Bytes, names: Names) -> Self {
        Self::with_lines(rows, names_encoding::lines_of(names.iter()))
    }

    pub(super) fn with_lines(rows: Bytes, lines: Names) -> Self {
        Self::of(Layer::new(rows, lines.into()))
    }

    pub fn from_rows(rows: impl Iterator<Item = Row>, names: Names) -> Self {
        Self::new(Vec::from_iter(rows).into_flattened().into(), names)
    }

    #[cfg(test)]
    pub(crate) fn of_sessions(
        all: impl Iterator<Item = (SessionId, super::session::Session)>,
    ) -> Self {
        let rows = all.map(|(id, session)| {
            let mut row = [0; _];
            session_snapshot::encode(id, &session, 0, &mut row);
            row
        });
        Self::from_rows(rows, Names::default())
    }

    /// With `change` made to every row, which must leave its id alone.
    pub(super) fn map(&self, change: impl FnMut(&Row) -> Row) -> Self {
        Self::from_rows(self.rows().map(change), self.names().collect())
    }

    fn of(base: Arc<Layer>) -> Self {
        Self {
            len: base.rows().len(),
            base,
            ..Self::default()
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many sessions the last flush changed, as far as this process knows.
    pub(crate) fn last_changed(&self) -> usize {
        self.last_changed
    }

    #[inline]
    pub fn get(&self, id: SessionId) -> Option<&Row> {
        self.changed.get(id).or_else(|| self.base.get(id))
    }

    /// For a session that is about to be looked up.
    #[inline]
    pub(super) fn prefetch(&self, id: SessionId) {
        for near in [self.changed.near(id), self.base.near(id)] {
            prefetch(near.get(..4).unwrap_or(near));
        }
    }

    pub fn name(&self, id: SessionId) -> Option<&str> {
        let line = (self.base.names.get(id)).or_else(|| self.changed.names.get(id))?;
        Some(names_encoding::parse(line).0)
    }

    /// In order of id.
    pub(super) fn rows(&self) -> impl Iterator<Item = &Row> {
        self.rows_after(None)
    }

    pub(super) fn rows_after(&self, id: Option<SessionId>) -> impl Iterator<Item = &Row> {
        let [changed, base] = [&self.changed, &self.base].map(|it| it.after(id).iter());
        merged(changed, base, |row| id_in(row))
    }

    /// In order of id.
    pub fn names(&self) -> impl Iterator<Item = (SessionId, &str)> {
        self.lines()
            .map(|(id, line)| (id, names_encoding::parse(line).0))
    }

    fn lines(&self) -> impl Iterator<Item = (SessionId, &str)> {
        merged(self.base.names.iter(), self.changed.names.iter(), |it| it.0)
    }

    /// Whether the next flush is to make a new base. If most sessions change each time, a base saves nothing.
    fn is_due_to_fold(&self) -> bool {
        self.carried.max(2 * self.last_changed) >= self.base.rows().len()
    }

    /// How many sessions the base has, or 0 if the next flush will replace it.
    pub fn lasting_base_len(&self) -> usize {
        match self.is_due_to_fold() {
            true => 0,
            false => self.base.rows().len(),
        }
    }

    pub fn shares_a_base_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.base, &other.base)
    }

    /// The base and the changes, each as a snapshot of its own, for a disk that keeps them apart.
    pub fn layers(&self) -> [Self; 2] {
        [&self.base, &self.changed].map(|it| Self::of(it.clone()))
    }

    /// Undoes [`Self::layers`].
    pub fn from_layers([base, changed]: [Self; 2]) -> Self {
        let (base, changed) = (base.whole(), changed.whole());
        let is_new = |row: &&Row| base.get(id_in(row)).is_none();
        Self {
            len: base.rows().len() + changed.rows().iter().filter(is_new).count(),
            base,
            changed,
            ..Self::default()
        }
    }

    fn whole(&self) -> Arc<Layer> {
        if self.changed.is_empty() {
            return self.base.clone();
        }
        let mut rows = Vec::with_capacity(self.len);
        rows.extend(self.rows().copied());
        let names = match self.changed.names.iter().next() {
            Some(_) => Arc::new(self.lines().collect()),
            None => self.base.names.clone(),
        };
        Layer::new(rows.into_flattened().into(), names)
    }

    pub(super) fn begin_flush(&self) -> Flushing {
        let (base, old) = match self.is_due_to_fold() {
            true => (None, self.whole()),
            false => (Some(self.base.clone()), self.changed.clone()),
        };
        let expected = old.rows().len().max(self.last_changed);
        Flushing {
            rows: Vec::with_capacity(expected + expected / 4),
            base,
            old,
            passed: 0,
            len: self.len,
            changed: 0,
            carried: self.carried,
        }
    }
}

/// The next snapshot, while a flush gives it the sessions that have changed, in order of id.
pub(super) struct Flushing {
    /// Of the layer that is being made. The caller pushes one after each [`Self::take`].
    pub rows: Vec<Row>,
    /// `None` in a fold.
    base: Option<Arc<Layer>>,
    /// The layer that `rows` replace, and how many of its rows they have got past.
    old: Arc<Layer>,
    passed: usize,
    len: usize,
    changed: usize,
    carried: usize,
}

impl Flushing {
    /// Copies the rows before `id`, and returns its own, unless it is new.
    #[inline]
    pub fn take(&mut self, id: SessionId) -> Option<&Row> {
        let old = &self.old.rows()[self.passed..];
        let untouched = old.iter().take_while(|row| id_in(row) < id).count();
        self.rows.extend_from_slice(&old[..untouched]);
        assert!(
            self.rows.last().is_none_or(|row| id_in(row) < id),
            "an entry is out of order"
        );
        let own = old.get(untouched).filter(|row| id_in(row) == id);
        self.passed += untouched + usize::from(own.is_some());
        let own = own.or_else(|| self.base.as_ref()?.get(id));
        self.len += usize::from(own.is_none());
        self.changed += 1;
        own
    }

    /// A session keeps its first name.
    pub fn finish(mut self, new_names: Vec<(SessionId, &str)>) -> SessionSnapshot {
        self.rows.extend_from_slice(&self.old.rows()[self.passed..]);
        self.rows.shrink_to_fit();
        let new_lines = names_encoding::lines_of(new_names.iter().copied());
        let names = match new_names.is_empty() {
            true => self.old.names.clone(),
            false => Arc::new(self.old.names.iter().chain(new_lines.iter()).collect()),
        };
        let carried = self.carried + self.rows.len() - self.changed;
        let layer = Layer::new(self.rows.into_flattened().into(), names);
        let (base, changed, carried) = match self.base {
            Some(base) => (base, layer, carried),
            None => (layer, Arc::default(), 0),
        };
        SessionSnapshot {
            base,
            changed,
            len: self.len,
            last_changed: self.changed,
            carried,
        }
    }
}

/// Two sequences that are in order of id, as one. Where both have an id, it has the item of `preferred`.
pub(super) fn merged<T>(
    preferred: impl Iterator<Item = T>,
    other: impl Iterator<Item = T>,
    id: impl Fn(&T) -> SessionId,
) -> impl Iterator<Item = T> {
    let (mut preferred, mut other) = (preferred.peekable(), other.peekable());
    iter::from_fn(move || {
        let next = preferred.peek().map(&id);
        other.next_if(|it| Some(id(it)) == next);
        let earlier = other.next_if(|it| next.is_none_or(|next| id(it) < next));
        earlier.or_else(|| preferred.next())
    })
}

impl Serialize for SessionSnapshot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match GroupVersion::is_dry_run() {
            true => serializer.serialize_unit(),
            false => (
                snapshot_encoding::blocks(self.rows()),
                names_encoding::blocks(self.lines()),
            )
                .serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SessionSnapshot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Stored(
            #[serde(with = "snapshot_encoding")] Bytes,
            #[serde(with = "names_encoding")] Names,
        );
        Stored::deserialize(deserializer).map(|Stored(rows, names)| Self::with_lines(rows, names))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::{super::session::Session, *};

    fn row(id: SessionId, flush: u64) -> Row {
        let mut row = [0; _];
        session_snapshot::encode(id, &Session::default(), flush, &mut row);
        row
    }

    /// Also returns how many rows a disk would have to write.
    fn flush(
        before: &SessionSnapshot,
        rows: &BTreeMap<SessionId, Row>,
    ) -> (SessionSnapshot, usize) {
        let mut next = before.begin_flush();
        for (&id, row) in rows {
            assert_eq!(next.take(id).copied().as_ref(), before.get(id));
            next.rows.push(*row);
        }
        let after = next.finish(Vec::new());
        let written = match after.shares_a_base_with(before) {
            true => after.changed.rows().len(),
            false => after.len(),
        };
        (after, written)
    }

    #[test]
    fn it_holds_what_a_map_would_however_it_is_layered_and_its_ids_are_spread() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let spreads: [fn(u64) -> u64; 4] = [
            |it| it,
            |it| it.pow(6),
            |it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            |it| it.wrapping_sub(300),
        ];
        for spread in spreads {
            let (mut snapshot, mut expected) = (SessionSnapshot::default(), BTreeMap::new());
            for nth in 0..200 {
                let count = if nth % 50 == 9 { 900 } else { nth % 20 };
                let ids = (0..count).map(|_| SessionId(spread(rng.random_range(0..1000))));
                let rows = BTreeMap::from_iter(ids.map(|id| (id, row(id, nth))));
                snapshot = flush(&snapshot, &rows).0;
                expected.extend(rows);

                let sent = postcard::from_bytes(&postcard::to_stdvec(&snapshot).unwrap()).unwrap();
                for it in [
                    &snapshot,
                    &sent,
                    &SessionSnapshot::from_layers(snapshot.layers()),
                ] {
                    assert_eq!(it.len(), expected.len());
                    assert!(it.rows().eq(expected.values()));
                    for id in (0..1000).map(spread).map(SessionId) {
                        assert_eq!(it.get(id), expected.get(&id));
                    }
                }
            }
        }
    }

    #[test]
    fn a_flush_writes_no_row_of_a_silent_vehicle_and_few_of_those_that_seldom_report() {
        const MOVING: u64 = 200;
        let rows = |ids: &mut dyn Iterator<Item = u64>| {
            BTreeMap::from_iter(ids.map(SessionId).map(|id| (id, row(id, 0))))
        };
        let rows_a_flush = |parked: u64, waking: u64| {
            let all = rows(&mut (0..MOVING + parked));
            let mut snapshot = SessionSnapshot::from_rows(all.into_values(), Names::default());
            let mut sleepers = (MOVING..MOVING + parked).cycle();
            let written = (0..200).map(|_| {
                let mut ids = (0..MOVING).chain(sleepers.by_ref().take(waking as usize));
                let written;
                (snapshot, written) = flush(&snapshot, &rows(&mut ids));
                written
            });
            written.sum::<usize>() / 200
        };
        assert_eq!([1000, 40_000].map(|it| rows_a_flush(it, 0)), [200, 200]);
        assert!(rows_a_flush(40_000, 100) < 40_000 / 12);
    }
}

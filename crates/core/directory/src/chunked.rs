//! A list that is cheap to copy, and to summarise, however long it is.
//!
//! A shard's state is copied for the disk's threads whenever its manifest changes, and lists all of its history.
//! Copies share their *chunks*, so a change to one copy duplicates only the chunk that it falls in.

use std::{
    fmt,
    ops::{Index, Range},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// About the square root of the number of segments in five years.
const CHUNK: usize = 128;

/// `S` summarises one chunk. It is worked out when first wanted, and kept until that chunk changes.
pub struct ChunkedVec<T, S = ()> {
    /// None is empty, and all but the first and the last are full.
    chunks: Vec<Arc<Chunk<T, S>>>,
    /// How many items have been taken from the front of the first.
    gone: usize,
    len: usize,
}

#[derive(Clone)]
struct Chunk<T, S> {
    items: Vec<T>,
    summary: OnceLock<S>,
}

/// Consecutive items of a [`ChunkedVec`].
pub struct Slice<'a, T, S = ()> {
    list: &'a ChunkedVec<T, S>,
    start: usize,
    len: usize,
}

impl<T, S> ChunkedVec<T, S> {
    pub fn all(&self) -> Slice<'_, T, S> {
        Slice {
            list: self,
            start: 0,
            len: self.len,
        }
    }

    /// The items of each chunk, with their summary.
    pub fn summaries(&self) -> impl Iterator<Item = (&[T], &S)>
    where
        S: for<'a> From<&'a [T]>,
    {
        self.chunks.iter().map(|chunk| {
            let items = &chunk.items[..];
            (items, chunk.summary.get_or_init(|| items.into()))
        })
    }

    /// An item's chunk, and its place within that.
    fn locate(&self, place: usize) -> (usize, usize) {
        match (place + self.gone) / CHUNK {
            0 => (0, place),
            chunk => (chunk, (place + self.gone) % CHUNK),
        }
    }
}

impl<T: Clone, S: Clone> ChunkedVec<T, S> {
    pub fn push(&mut self, item: T) {
        let (chunk, _) = self.locate(self.len);
        if chunk == self.chunks.len() {
            let (items, summary) = Default::default();
            self.chunks.push(Arc::new(Chunk { items, summary }));
        }
        self.items_mut(chunk).push(item);
        self.len += 1;
    }

    pub fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        let (chunk, within) = self.locate(place);
        (place < self.len).then(|| &mut self.items_mut(chunk)[within])
    }

    pub fn remove_first(&mut self, count: usize) {
        if count >= self.len {
            *self = Self::default();
        } else if count > 0 {
            let (chunk, within) = self.locate(count);
            self.chunks.drain(..chunk);
            self.items_mut(0).drain(..within);
            (self.gone, self.len) = ((self.gone + count) % CHUNK, self.len - count);
        }
    }

    /// Puts one item in place of several. It takes time for each item that comes after them.
    pub fn replace(&mut self, places: Range<usize>, item: T) {
        assert!(!places.is_empty());
        let later = Vec::from_iter(self.all().slice(places.end..self.len).iter().cloned());
        let (chunk, within) = self.locate(places.start);
        self.chunks.truncate(chunk + 1);
        self.items_mut(chunk).truncate(within);
        self.len = places.start;
        self.push(item);
        later.into_iter().for_each(|item| self.push(item));
    }

    fn items_mut(&mut self, chunk: usize) -> &mut Vec<T> {
        let chunk = Arc::make_mut(&mut self.chunks[chunk]);
        chunk.summary.take();
        &mut chunk.items
    }
}

/// These do what a slice's methods of the same names do.
impl<'a, T, S> Slice<'a, T, S> {
    pub fn len(self) -> usize {
        self.len
    }

    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    pub fn get(self, place: usize) -> Option<&'a T> {
        (place < self.len).then(|| self.item(place))
    }

    pub fn first(self) -> Option<&'a T> {
        self.get(0)
    }

    pub fn last(self) -> Option<&'a T> {
        self.get(self.len.checked_sub(1)?)
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = &'a T> + ExactSizeIterator + Clone {
        (0..self.len).map(move |place| self.item(place))
    }

    pub fn partition_point(self, is_before: impl Fn(&T) -> bool) -> usize {
        let (mut start, mut end) = (0, self.len);
        while start < end {
            let middle = start.midpoint(end);
            match is_before(self.item(middle)) {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        start
    }

    pub fn slice(self, places: Range<usize>) -> Self {
        assert!(places.start <= places.end && places.end <= self.len);
        Self {
            start: self.start + places.start,
            len: places.len(),
            ..self
        }
    }

    fn item(self, place: usize) -> &'a T {
        let (chunk, within) = self.list.locate(self.start + place);
        &self.list.chunks[chunk].items[within]
    }
}

impl<T, S> Index<usize> for Slice<'_, T, S> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        self.get(place).expect("the place is within the slice")
    }
}

/// It does not look inside a chunk that the two share.
impl<T: PartialEq, S> PartialEq for Slice<'_, T, S> {
    fn eq(&self, other: &Self) -> bool {
        let mut place = 0;
        while self.len == other.len && place < self.len {
            let [ours, theirs] = [self, other].map(|it| {
                let (chunk, within) = it.list.locate(it.start + place);
                &it.list.chunks[chunk].items[within..]
            });
            let count = ours.len().min(theirs.len()).min(self.len - place);
            let (ours, theirs) = (&ours[..count], &theirs[..count]);
            if !std::ptr::eq(ours, theirs) && ours != theirs {
                return false;
            }
            place += count;
        }
        self.len == other.len
    }
}

impl<T, S> Copy for Slice<'_, T, S> {}

impl<T, S> Clone for Slice<'_, T, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T, S> Clone for ChunkedVec<T, S> {
    fn clone(&self) -> Self {
        let chunks = self.chunks.clone();
        Self { chunks, ..*self }
    }
}

impl<T, S> Default for ChunkedVec<T, S> {
    fn default() -> Self {
        let (chunks, gone, len) = Default::default();
        Self { chunks, gone, len }
    }
}

impl<T: PartialEq, S> PartialEq for ChunkedVec<T, S> {
    fn eq(&self, other: &Self) -> bool {
        self.all() == other.all()
    }
}

impl<T: fmt::Debug, S> fmt::Debug for ChunkedVec<T, S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.all().iter()).finish()
    }
}

/// As a plain list, since where its chunks begin depends on when it was last decoded.
impl<T: Serialize, S> Serialize for ChunkedVec<T, S> {
    fn serialize<Z: Serializer>(&self, serializer: Z) -> Result<Z::Ok, Z::Error> {
        serializer.collect_seq(self.all().iter())
    }
}

impl<'de, T: Deserialize<'de> + Clone, S> Deserialize<'de> for ChunkedVec<T, S> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let items = Vec::<T>::deserialize(deserializer)?;
        let chunk = |items: &[T]| {
            let (items, summary) = (items.to_vec(), OnceLock::new());
            Arc::new(Chunk { items, summary })
        };
        Ok(Self {
            chunks: items.chunks(CHUNK).map(chunk).collect(),
            gone: 0,
            len: items.len(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone)]
    struct Sum(usize);

    impl From<&[usize]> for Sum {
        fn from(items: &[usize]) -> Self {
            Self(items.iter().sum())
        }
    }

    #[test]
    fn it_holds_what_a_vec_would_and_a_copy_does_not_change_with_it() {
        let (mut list, mut plain) = (ChunkedVec::<usize, Sum>::default(), Vec::new());
        let mut state = 1_u64;
        let mut below = |limit: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
            (state >> 33) as usize % limit
        };
        for step in 0..5000 {
            let (copy, as_it_was) = (list.clone(), plain.clone());
            let place = below(plain.len() + 1);
            match below(8) {
                0 => {
                    list.remove_first(place);
                    plain.drain(..place);
                }
                1 | 2 if place < plain.len() => {
                    let places = place..place + 1 + below(plain.len() - place);
                    list.replace(places.clone(), step);
                    plain.splice(places, [step]);
                }
                3 => {
                    list.get_mut(place).into_iter().for_each(|it| *it = step);
                    plain.get_mut(place).into_iter().for_each(|it| *it = step);
                }
                4 => list = postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()).unwrap(),
                _ => (0..below(2 * CHUNK)).for_each(|item| _ = (list.push(item), plain.push(item))),
            }
            assert!(list.all().iter().eq(&plain), "step {step}");
            assert!(copy.all().iter().eq(&as_it_was), "step {step}");
            assert_eq!(list == copy, plain == as_it_was, "step {step}");
            let sum: usize = list.summaries().map(|(_, sum)| sum.0).sum();
            assert_eq!(sum, plain.iter().sum::<usize>(), "step {step}");
        }
    }
}

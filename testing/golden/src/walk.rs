//! A deserializer that walks a type as postcard would, either inventing each value or noting where it lies.

use std::{collections::BTreeMap, iter, mem, ops::Range};

use postcard::{Error, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Name = &'static str;
/// A type, and one of its fields or variants.
type Place = (Name, Name);
/// A digest of the offsets at which each place has been read.
pub type Places = BTreeMap<Place, u32>;

/// Some places take only a list of one length, or text of one form. A place that refuses a value tries the next.
const LENGTHS: [Range<usize>; 6] = [0..3, 32..33, 64..65, 4..5, 8..9, 16..17];
const TEXTS: [&str; 2] = ["x.reader.wrenfield", "v1-0-12"];

/// Encodings of random values, each `None` if the type refused it.
pub fn invent<T: crate::Value>() -> impl Iterator<Item = Option<Vec<u8>>> {
    let mut walk = Walk::new(Source::Random(Box::new(ChaCha8Rng::seed_from_u64(0))));
    iter::repeat_with(move || {
        let value = T::deserialize(&mut walk);
        if let Some(place) = walk.refused_at.take() {
            *walk.refusals.entry(place).or_default() += 1;
        }
        postcard::to_stdvec(&value.ok()?).ok()
    })
}

pub fn trace<T: crate::Value>(bytes: &[u8], places: &mut Places) -> Result<()> {
    T::deserialize(&mut Walk::new(Source::Encoded(bytes, places))).map(drop)
}

struct Walk<'a> {
    source: Source<'a>,
    place: Place,
    refused_at: Option<Place>,
    refusals: BTreeMap<Place, usize>,
}

enum Source<'a> {
    Random(Box<ChaCha8Rng>),
    Encoded(&'a [u8], &'a mut Places),
}

impl<'a> Walk<'a> {
    fn new(source: Source<'a>) -> Self {
        Self {
            source,
            place: ("the", "value"),
            refused_at: None,
            refusals: BTreeMap::new(),
        }
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.refusals.get(&self.place).unwrap_or(&0) % choices.len()].clone()
    }

    fn take<T: DeserializeOwned>(
        &mut self,
        invent: impl FnOnce(&mut ChaCha8Rng) -> T,
    ) -> Result<T> {
        let value;
        match &mut self.source {
            Source::Random(rng) => value = invent(rng),
            Source::Encoded(bytes, _) => (value, *bytes) = postcard::take_from_bytes(bytes)?,
        }
        self.note();
        Ok(value)
    }

    fn bytes(&mut self) -> Result<Vec<u8>> {
        self.take(|rng| rng.random::<[u8; 3]>().to_vec())
    }

    /// Leaves no trace of an element that takes no bytes, such as one that a later version has added to a variant.
    fn element<R>(&mut self, walk: impl FnOnce(&mut Self) -> Result<R>) -> Result<R> {
        let place = self.place;
        let before = match &self.source {
            Source::Encoded(rest, places) => places.get(&place).map(|it| (rest.len(), *it)),
            Source::Random(_) => None,
        };
        let value = self.at(place, walk)?;
        if let Source::Encoded(rest, places) = &mut self.source
            && let Some((_, digest)) = before.filter(|it| it.0 == rest.len())
        {
            places.insert(place, digest);
        }
        Ok(value)
    }

    fn note(&mut self) {
        if let Source::Encoded(rest, places) = &mut self.source {
            let (digest, offset) = (places.entry(self.place).or_default(), rest.len() as u64);
            *digest = xxh3_64_with_seed(&offset.to_le_bytes(), (*digest).into()) as u32;
        }
    }

    fn at<R>(&mut self, place: Place, walk: impl FnOnce(&mut Self) -> Result<R>) -> Result<R> {
        let outer = mem::replace(&mut self.place, place);
        self.note();
        let result = walk(self);
        self.place = outer;
        result.inspect_err(|_| _ = self.refused_at.get_or_insert(place))
    }

    fn items(&mut self, count: usize) -> Items<'_, 'a> {
        Items(vec![self.place; count].into_iter(), self)
    }

    fn counted_items(&mut self) -> Result<Items<'_, 'a>> {
        let lengths = self.pick(&LENGTHS);
        let count = self.take(|rng| rng.random_range(lengths))?;
        Ok(self.items(count))
    }
}

/// Half are small, which is what most rules ask for. The rest show the integer's width.
macro_rules! integers {
    ($($deserialize:ident $visit:ident,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.take(|rng| match rng.random() {
                true => rng.random_range(0..4),
                false => rng.random(),
            })?)
        }
    )*};
}

/// Each arm is a method of `Deserializer`, with its arguments before the visitor.
macro_rules! methods {
    ($walk:ident, $visitor:ident: $($name:ident($($argument:tt: $kind:ty),*) => $body:expr,)*) => {$(
        fn $name<V: Visitor<'de>>(self, $($argument: $kind,)* $visitor: V) -> Result<V::Value> {
            let $walk = self;
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Walk<'_> {
    type Error = Error;

    integers! {
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32,
        deserialize_u64 visit_u64, deserialize_u128 visit_u128,
        deserialize_i8 visit_i8, deserialize_i16 visit_i16, deserialize_i32 visit_i32,
        deserialize_i64 visit_i64, deserialize_i128 visit_i128,
    }

    methods! { walk, visitor:
        deserialize_bool() => visitor.visit_bool(walk.take(|rng| rng.random())?),
        deserialize_f32() => visitor.visit_f32(walk.take(|rng| rng.random())?),
        deserialize_f64() => visitor.visit_f64(walk.take(|rng| rng.random())?),
        deserialize_str() => walk.deserialize_string(visitor),
        deserialize_string() => {
            let text = walk.pick(&TEXTS);
            visitor.visit_string(walk.take(|_| text.to_owned())?)
        },
        deserialize_bytes() => visitor.visit_borrowed_bytes(walk.bytes()?.leak()),
        deserialize_byte_buf() => visitor.visit_byte_buf(walk.bytes()?),
        deserialize_option() => match walk.take(|rng| rng.random())? {
            true => visitor.visit_some(walk),
            false => visitor.visit_none(),
        },
        deserialize_unit_struct(_: Name) => walk.deserialize_unit(visitor),
        deserialize_newtype_struct(_: Name) => visitor.visit_newtype_struct(walk),
        deserialize_seq() => visitor.visit_seq(walk.counted_items()?),
        deserialize_map() => visitor.visit_map(walk.counted_items()?),
        deserialize_tuple(count: usize) => visitor.visit_seq(walk.items(count)),
        deserialize_tuple_struct(_: Name, count: usize) => visitor.visit_seq(walk.items(count)),
        deserialize_struct(name: Name, fields: &'static [Name]) => {
            let places = Vec::from_iter(fields.iter().map(|&field| (name, field)));
            visitor.visit_seq(Items(places.into_iter(), walk))
        },
        deserialize_enum(name: Name, variants: &'static [Name]) => {
            let number = walk.take(|rng| rng.random_range(0..variants.len() as u32))?;
            let variant = variants.get(number as usize).ok_or(Error::DeserializeBadEnum)?;
            walk.at((name, variant), |walk| visitor.visit_enum(Variant(number, walk)))
        },
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a struct, or the elements of a tuple, a list or a map.
struct Items<'w, 'a>(std::vec::IntoIter<Place>, &'w mut Walk<'a>);

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let read = |place| match place == self.1.place {
            true => self.1.element(|walk| seed.deserialize(walk)),
            false => self.1.at(place, |walk| seed.deserialize(walk)),
        };
        self.0.next().map(read).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.1)
    }
}

struct Variant<'w, 'a>(u32, &'w mut Walk<'a>);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let number = IntoDeserializer::<Error>::into_deserializer(self.0);
        Ok((seed.deserialize(number)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.1)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.1.items(count))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        let (_, variant) = self.1.place;
        de::Deserializer::deserialize_struct(self.1, variant, fields, visitor)
    }
}

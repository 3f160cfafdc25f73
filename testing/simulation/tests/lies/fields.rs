//! Any value as a tree of its fields, which can be changed and then written as postcard would write it.

use directory::GroupVersion;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, Serializer, ser};

const HUGE_LIST: usize = 3000;

#[derive(Clone)]
pub struct Field {
    /// Fields of one name have one type, so that any can stand in for another.
    pub name: String,
    pub value: Value,
    pub within: Vec<Field>,
}

#[derive(Clone)]
pub enum Value {
    /// With the most that it can be. A signed number is in its zigzag form.
    Number(u64, u64),
    Float(f64, bool),
    Bytes(Vec<u8>),
    List,
    /// A list that is written as one string of bytes.
    Batch,
    Tuple,
    Optional,
    Variant(u32, &'static str),
}

impl Field {
    pub fn of(value: &(impl Serialize + ?Sized), name: String) -> Self {
        let (within, empty) = (Vec::new(), Value::Tuple);
        let field = Self {
            name,
            value: empty,
            within,
        };
        GroupVersion::CURRENT.scope(|| value.serialize(field).unwrap())
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match &self.value {
            Value::Number(it, 0..=0xff) => out.push(*it as u8),
            Value::Number(it, _) => put(it, out),
            Value::Float(it, true) => put(it, out),
            Value::Float(it, false) => put(&(*it as f32), out),
            Value::Bytes(it) => put(it, out),
            Value::List | Value::Optional => put(&self.within.len(), out),
            Value::Batch => {
                let mut batch = Vec::new();
                self.within.iter().for_each(|it| it.write(&mut batch));
                return put(&batch, out);
            }
            Value::Tuple => {}
            Value::Variant(index, _) => put(index, out),
        }
        self.within.iter().for_each(|it| it.write(out));
    }

    /// Calls `visit` with each field, and the way down to it.
    pub fn walk(&self, way: &mut Vec<usize>, visit: &mut impl FnMut(&Self, &[usize])) {
        visit(self, way);
        for (nth, field) in self.within.iter().enumerate() {
            way.push(nth);
            field.walk(way, visit);
            way.pop();
        }
    }

    /// Changes every field of this name. Returns whether there was one.
    pub fn change_each(&mut self, name: &str, change: fn(&mut Value)) -> bool {
        if self.name == name {
            change(&mut self.value);
        }
        let within = self
            .within
            .iter_mut()
            .filter_map(|it| it.change_each(name, change).then_some(()));
        within.count() > 0 || self.name == name
    }

    pub fn change(&mut self, rng: &mut ChaCha8Rng) {
        match &mut self.value {
            Value::Number(it, max) => *it = number(*it, *max, rng),
            Value::Float(it, _) => {
                *it = *[0.0, -1.0, 1e30, f64::MAX, f64::INFINITY, f64::NAN]
                    .choose(rng)
                    .unwrap()
            }
            Value::Bytes(it) if it.is_empty() => it.push(rng.random()),
            Value::Bytes(it) => {
                // Reports and sessions' rows begin with their numbers.
                let reach = it.len().min(1 << rng.random_range(4..12));
                let (at, mut new) = (rng.random_range(0..reach), Vec::new());
                let end = it[at..]
                    .iter()
                    .position(|byte| *byte < 0x80)
                    .map_or(at, |it| at + it);
                let max = *[0x7f, 0xffff, 0xffff_ffff, u64::MAX].choose(rng).unwrap();
                put(&number(it[at].into(), max, rng), &mut new);
                match rng.random_range(0..14) {
                    0 => it.clear(),
                    1 => it.truncate(at),
                    2 if it.len() < 500 => *it = it.repeat(300),
                    // As reports: one that is huge, and many that are empty.
                    3 => {
                        it.clear();
                        put(&vec![7u8; 70_000], it)
                    }
                    4 => *it = vec![0; 1 << rng.random_range(7..17)],
                    // A number of fixed width.
                    5..8 => it[at & !7..].iter_mut().take(8).for_each(|it| *it = 0xff),
                    _ => drop(it.splice(at..=end, new)),
                }
            }
            Value::List | Value::Batch => match rng.random_range(0..6) {
                0 => self.within.reverse(),
                1 => drop(self.within.pop()),
                2 => self.within.extend(self.within.choose(rng).cloned()),
                3 if self.within.iter().all(|it| it.within.len() < 4) => {
                    self.within = self
                        .within
                        .iter()
                        .cycle()
                        .take(HUGE_LIST)
                        .cloned()
                        .collect()
                }
                _ => self.within.clear(),
            },
            Value::Optional => self.within.clear(),
            Value::Variant(index, _) if self.within.is_empty() => *index = rng.random_range(0..24),
            // So that a range is far off at both ends.
            Value::Variant(..) | Value::Tuple => {
                let numbers = self
                    .within
                    .iter_mut()
                    .filter(|it| matches!(it.value, Value::Number(..)));
                numbers.for_each(|it| it.change(rng))
            }
        }
    }

    fn with(self, value: Value) -> Result<Self, Error> {
        Ok(Self { value, ..self })
    }

    fn push(&mut self, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        self.push_as(&self.within.len().to_string(), value)
    }

    fn push_as(&mut self, key: &str, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        let name = match self.value {
            Value::List | Value::Optional => format!("{}/", self.name),
            Value::Variant(_, variant) => format!("{}/{variant}.{key}", self.name),
            _ => format!("{}.{key}", self.name),
        };
        self.within.push(Self::of(value, name));
        Ok(())
    }

    fn holding(self, value: Value, inner: &(impl Serialize + ?Sized)) -> Result<Self, Error> {
        let mut field = self.with(value)?;
        field.push(inner).map(|()| field)
    }

    fn named(self, name: &str) -> Self {
        // What these hold, or what it means, depends on where they are.
        match name {
            "Duration" | "Range" | "RangeInclusive" | "Result" | "Signed" => self,
            _ => Self {
                name: name.into(),
                ..self
            },
        }
    }
}

fn put(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).unwrap();
}

fn number(real: u64, max: u64, rng: &mut ChaCha8Rng) -> u64 {
    let number = match rng.random_range(0..10) {
        0 | 1 => 0,
        2..5 => max,
        5 => max - rng.random_range(0..=max.min(3)),
        6 => max >> rng.random_range(0..=max.ilog2()),
        7 => rng.random_range(0..9),
        8 => real.wrapping_add(rng.random_range(1..4)),
        _ => real.wrapping_sub(rng.random_range(1..4)),
    };
    number & max
}

type Error = std::fmt::Error;
type Made = Result<Field, Error>;
type Name = &'static str;

macro_rules! numbers {
    ($($unsigned:ident $u:ty, $signed:ident $i:ty;)*) => {$(
        fn $unsigned(self, it: $u) -> Made {
            self.with(Value::Number(it.into(), <$u>::MAX.into()))
        }
        fn $signed(self, it: $i) -> Made {
            self.$unsigned((it << 1 ^ it >> (<$i>::BITS - 1)) as $u)
        }
    )*};
}

impl Serializer for Field {
    type Ok = Self;
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    numbers! {
        serialize_u8 u8, serialize_i8 i8;
        serialize_u16 u16, serialize_i16 i16;
        serialize_u32 u32, serialize_i32 i32;
        serialize_u64 u64, serialize_i64 i64;
    }
    fn is_human_readable(&self) -> bool {
        false
    }
    fn serialize_bool(self, it: bool) -> Made {
        self.with(Value::Number(it.into(), 1))
    }
    fn serialize_f32(self, it: f32) -> Made {
        self.with(Value::Float(it.into(), false))
    }
    fn serialize_f64(self, it: f64) -> Made {
        self.with(Value::Float(it, true))
    }
    fn serialize_char(self, it: char) -> Made {
        self.serialize_str(&it.to_string())
    }
    fn serialize_str(self, it: &str) -> Made {
        self.serialize_bytes(it.as_bytes())
    }
    fn serialize_bytes(self, it: &[u8]) -> Made {
        if self.name == "RequestBody/Verdicts.0" {
            return server::forging::forwarded(it)
                .serialize(self)?
                .with(Value::Batch);
        }
        self.with(Value::Bytes(it.into()))
    }
    fn serialize_none(self) -> Made {
        self.with(Value::Optional)
    }
    fn serialize_some<T: Serialize + ?Sized>(self, it: &T) -> Made {
        self.holding(Value::Optional, it)
    }
    fn serialize_unit(self) -> Made {
        Ok(self)
    }
    fn serialize_unit_struct(self, _: Name) -> Made {
        Ok(self)
    }
    fn serialize_unit_variant(self, name: Name, index: u32, variant: Name) -> Made {
        self.named(name).with(Value::Variant(index, variant))
    }
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, it: &T) -> Made {
        it.serialize(self)
    }
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        it: &T,
    ) -> Made {
        self.named(name).holding(Value::Variant(index, variant), it)
    }
    fn serialize_seq(self, _: Option<usize>) -> Made {
        self.with(Value::List)
    }
    fn serialize_map(self, _: Option<usize>) -> Made {
        self.with(Value::List)
    }
    fn serialize_tuple(self, _: usize) -> Made {
        Ok(self)
    }
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Made {
        Ok(self.named(name))
    }
    fn serialize_struct(self, name: Name, _: usize) -> Made {
        Ok(self.named(name))
    }
    fn serialize_tuple_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Made {
        self.serialize_unit_variant(name, index, variant)
    }
    fn serialize_struct_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Made {
        self.serialize_unit_variant(name, index, variant)
    }
}

macro_rules! compounds {
    ($($compound:ident $method:ident $push:ident $($key:ident)?;)*) => {$(
        impl ser::$compound for Field {
            type Ok = Self;
            type Error = Error;
            fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? it: &T) -> Result<(), Error> {
                self.$push($($key,)? it)
            }
            fn end(self) -> Made {
                Ok(self)
            }
        }
    )*};
}

compounds! {
    SerializeSeq serialize_element push;
    SerializeTuple serialize_element push;
    SerializeTupleStruct serialize_field push;
    SerializeTupleVariant serialize_field push;
    SerializeStruct serialize_field push_as key;
    SerializeStructVariant serialize_field push_as key;
}

impl ser::SerializeMap for Field {
    type Ok = Self;
    type Error = Error;
    fn serialize_key<T: Serialize + ?Sized>(&mut self, it: &T) -> Result<(), Error> {
        self.push(&(it,))
    }
    fn serialize_value<T: Serialize + ?Sized>(&mut self, it: &T) -> Result<(), Error> {
        self.within.last_mut().unwrap().push(it)
    }
    fn end(self) -> Made {
        Ok(self)
    }
}

//! Strict reading of one TOML table: each key is taken once, and any that is left over is an error.
//!
//! A derived parser could not do this for events, whose keys depend on `do`, and would not say which
//! event is wrong.

use std::{fmt::Display, time::Duration};

use serde::{Deserialize, de::DeserializeOwned};
use toml::Table;

use crate::Error;

pub(crate) struct Keys {
    /// Where the table is, as an error would name it.
    pub(crate) place: String,
    left: Table,
    known: Vec<&'static str>,
}

impl Keys {
    pub(crate) fn new(place: String, table: Table) -> Self {
        Self {
            place,
            left: table,
            known: Vec::new(),
        }
    }

    pub(crate) fn optional<T: DeserializeOwned>(
        &mut self,
        key: &'static str,
    ) -> Result<Option<T>, Error> {
        self.known.push(key);
        let value = self.left.remove(key).map(T::deserialize).transpose();
        value.map_err(|error| self.invalid(format!("`{key}`: {}", error.message())))
    }

    pub(crate) fn required<T: DeserializeOwned>(&mut self, key: &'static str) -> Result<T, Error> {
        self.optional(key)?
            .ok_or_else(|| self.invalid(format!("`{key}` is required")))
    }

    pub(crate) fn seconds(&mut self, key: &'static str) -> Result<Option<Duration>, Error> {
        Ok(self.optional(key)?.map(|Seconds(time)| time))
    }

    pub(crate) fn millis(&mut self, key: &'static str) -> Result<Option<Duration>, Error> {
        Ok(self.optional(key)?.map(|Millis(time)| time))
    }

    /// A probability, or a part of a whole.
    pub(crate) fn share(&mut self, key: &'static str) -> Result<Option<f64>, Error> {
        let share = self.optional(key)?;
        self.ensure(
            share.is_none_or(|share| (0.0..=1.0).contains(&share)),
            format!("`{key}` must be from 0 to 1"),
        )?;
        Ok(share)
    }

    /// Reads a table within this one. An absent table is an empty one.
    pub(crate) fn table<T>(
        &mut self,
        key: &'static str,
        parse: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let table = self.optional(key)?.unwrap_or_default();
        Self::new(format!("{}, in `{key}`", self.place), table).parse_whole(parse)
    }

    /// Reads each `[[key]]` in file order.
    pub(crate) fn tables<T>(
        &mut self,
        key: &'static str,
        mut parse: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let tables: Vec<Table> = self.optional(key)?.unwrap_or_default();
        (1..)
            .zip(tables)
            .map(|(nth, table)| Self::new(format!("{key} {nth}"), table).parse_whole(&mut parse))
            .collect()
    }

    fn parse_whole<T>(
        mut self,
        parse: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let parsed = parse(&mut self)?;
        self.finish().map(|()| parsed)
    }

    pub(crate) fn finish(self) -> Result<(), Error> {
        match self.left.keys().next() {
            Some(key) => Err(self.invalid(format!(
                "unknown key `{key}`; the keys here are {}",
                self.known.join(", ")
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn has(&self, key: &str) -> bool {
        self.left.contains_key(key)
    }

    pub(crate) fn ensure(&self, holds: bool, problem: impl Display) -> Result<(), Error> {
        if holds {
            Ok(())
        } else {
            Err(self.invalid(problem))
        }
    }

    pub(crate) fn invalid(&self, problem: impl Display) -> Error {
        Error::Invalid {
            place: self.place.clone(),
            problem: problem.to_string(),
        }
    }
}

/// Longer than any run, and short enough that sums and repeats of it cannot overflow a `Duration`.
const LONGEST_SECONDS: f64 = 1e9;

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Seconds(pub(crate) Duration);

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let valid = (0.0..=LONGEST_SECONDS).contains(&seconds);
        valid
            .then(|| Self(Duration::from_secs_f64(seconds)))
            .ok_or("a time must be from 0 to 1e9 seconds")
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Millis(pub(crate) Duration);

impl TryFrom<f64> for Millis {
    type Error = &'static str;

    fn try_from(millis: f64) -> Result<Self, Self::Error> {
        Seconds::try_from(millis / 1e3).map(|Seconds(time)| Self(time))
    }
}

/// Seconds, more than none.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Seconds")]
pub(crate) struct Interval(pub(crate) Duration);

impl TryFrom<Seconds> for Interval {
    type Error = &'static str;

    fn try_from(Seconds(time): Seconds) -> Result<Self, Self::Error> {
        if time.is_zero() {
            Err("must be more than 0")
        } else {
            Ok(Self(time))
        }
    }
}

/// A rate, a weight or a factor.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Amount(pub(crate) f64);

impl TryFrom<f64> for Amount {
    type Error = &'static str;

    fn try_from(amount: f64) -> Result<Self, Self::Error> {
        if amount.is_finite() && amount >= 0.0 {
            Ok(Self(amount))
        } else {
            Err("must be a number, 0 or more")
        }
    }
}

//! The network between a vehicle and its home site.

use std::time::Duration;

use crate::{Error, keys::Keys};

/// Applied to each datagram, in each direction, independently.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// Half each way.
    pub rtt: Duration,
    /// The most extra one-way delay.
    pub jitter: Duration,
    pub loss: f64,
    pub duplicate: f64,
    /// The chance of being held for a further `reorder_delay`.
    pub reorder: f64,
    pub reorder_delay: Duration,
    /// Datagrams with a longer UDP payload are dropped.
    pub mtu: usize,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            rtt: Duration::ZERO,
            jitter: Duration::ZERO,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            reorder_delay: Duration::from_millis(200),
            mtu: 1500,
        }
    }
}

/// The link settings that a table names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkOverride {
    rtt: Option<Duration>,
    jitter: Option<Duration>,
    loss: Option<f64>,
    duplicate: Option<f64>,
    reorder: Option<f64>,
    reorder_delay: Option<Duration>,
    mtu: Option<usize>,
}

impl LinkOverride {
    pub(crate) fn parse(keys: &mut Keys) -> Result<Self, Error> {
        Ok(Self {
            rtt: keys.millis("rtt_ms")?,
            jitter: keys.millis("jitter_ms")?,
            loss: keys.share("loss")?,
            duplicate: keys.share("duplicate")?,
            reorder: keys.share("reorder")?,
            reorder_delay: keys.millis("reorder_ms")?,
            mtu: keys.optional("mtu")?,
        })
    }

    /// `base`, with these settings in place of its own.
    pub fn over(&self, base: Link) -> Link {
        Link {
            rtt: self.rtt.unwrap_or(base.rtt),
            jitter: self.jitter.unwrap_or(base.jitter),
            loss: self.loss.unwrap_or(base.loss),
            duplicate: self.duplicate.unwrap_or(base.duplicate),
            reorder: self.reorder.unwrap_or(base.reorder),
            reorder_delay: self.reorder_delay.unwrap_or(base.reorder_delay),
            mtu: self.mtu.unwrap_or(base.mtu),
        }
    }
}

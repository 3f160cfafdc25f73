//! The `[wan]` table: sites joined by links that queue and lose packets.

use std::time::Duration;

use crate::{Error, keys::Keys};

#[derive(Clone, Debug, PartialEq)]
pub struct Wan {
    /// Every site's, from time 0, until an event changes it.
    pub link: SiteLink,
    /// What a TCP connection between sites starts with, by Linux's name for it.
    pub congestion_control: String,
}

/// What joins one site to all the others. Its servers share it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SiteLink {
    /// What the site can send, and receive. `None` is no limit.
    pub up_mbit_s: Option<f64>,
    pub down_mbit_s: Option<f64>,
    /// A packet that would queue for longer than this is dropped.
    pub buffer: Duration,
    /// These two apply each way, and a packet meets the worse of its two sites'.
    pub loss: f64,
    pub delay: Duration,
}

impl Default for SiteLink {
    fn default() -> Self {
        Self {
            up_mbit_s: None,
            down_mbit_s: None,
            buffer: Duration::from_millis(100),
            loss: 0.0,
            delay: Duration::ZERO,
        }
    }
}

/// The settings of a site's link that a table names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SiteLinkOverride {
    up_mbit_s: Option<f64>,
    down_mbit_s: Option<f64>,
    buffer: Option<Duration>,
    loss: Option<f64>,
    delay: Option<Duration>,
}

impl Wan {
    pub(crate) fn parse(keys: &mut Keys) -> Result<Self, Error> {
        let name: String = keys
            .optional("congestion_control")?
            .unwrap_or("cubic".into());
        keys.ensure(
            !name.is_empty()
                && name
                    .chars()
                    .all(|it| it.is_ascii_alphanumeric() || it == '_'),
            "`congestion_control` must be a name, such as cubic or bbr",
        )?;
        Ok(Self {
            link: SiteLinkOverride::parse(keys)?.over(SiteLink::default()),
            congestion_control: name,
        })
    }
}

impl SiteLinkOverride {
    pub(crate) fn parse(keys: &mut Keys) -> Result<Self, Error> {
        let mut rate = |key| {
            let mbit_s: Option<f64> = keys.optional(key)?;
            keys.ensure(
                mbit_s.is_none_or(|mbit_s| mbit_s >= 0.001),
                format!("`{key}` must be 0.001 or more, or inf for no limit"),
            )
            .map(|()| mbit_s)
        };
        Ok(Self {
            up_mbit_s: rate("mbit_s")?,
            down_mbit_s: rate("down_mbit_s")?,
            buffer: keys.millis("buffer_ms")?,
            loss: keys.share("loss")?,
            delay: keys.millis("delay_ms")?,
        })
    }

    /// `base`, with these settings in place of its own.
    pub fn over(&self, base: SiteLink) -> SiteLink {
        let is_a_limit = |mbit_s: &f64| mbit_s.is_finite();
        SiteLink {
            up_mbit_s: self.up_mbit_s.or(base.up_mbit_s).filter(is_a_limit),
            down_mbit_s: self.down_mbit_s.or(base.down_mbit_s).filter(is_a_limit),
            buffer: self.buffer.unwrap_or(base.buffer),
            loss: self.loss.unwrap_or(base.loss),
            delay: self.delay.unwrap_or(base.delay),
        }
    }
}

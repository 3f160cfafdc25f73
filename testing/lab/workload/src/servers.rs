//! Servers as a workload names them.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, Site, Workload, keys::Keys};

/// Server `number` of `site`, both from 1. Written `3.2`, and ordered by site and then number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerName {
    pub site: Site,
    pub number: u16,
}

impl fmt::Display for ServerName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.site, self.number)
    }
}

impl FromStr for ServerName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(site, number): (&str, &str)| {
            Some(Self {
                site: site.parse().ok()?,
                number: number.parse().ok()?,
            })
        };
        text.split_once('.')
            .and_then(parse)
            .ok_or("a server is written like 3.2, for the second in site 3")
    }
}

/// A `servers` or `peers` value as written. [`Run`](crate::Run) has whom it turns out to mean.
#[derive(Clone, Debug, PartialEq)]
pub struct Servers(pub(crate) Vec<Selector>);

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Selector {
    All,
    Sites(RangeInclusive<Site>),
    Server(ServerName),
    Random(usize),
}

impl Servers {
    pub(crate) fn all() -> Self {
        Self(vec![Selector::All])
    }

    pub(crate) fn parse(
        keys: &mut Keys,
        key: &'static str,
        workload: &Workload,
    ) -> Result<Option<Self>, Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "must be a string or a list of strings")]
        enum Written {
            One(String),
            Union(Vec<String>),
        }

        let texts = match keys.optional(key)? {
            None => return Ok(None),
            Some(Written::One(text)) => vec![text],
            Some(Written::Union(texts)) => texts,
        };
        keys.ensure(!texts.is_empty(), format!("`{key}` names no server"))?;
        let selectors = texts.iter().map(|text| {
            let selector = Selector::parse(text).ok_or_else(|| {
                keys.invalid(format!(
                    "`{key}`: \"{text}\" is not like all, site:3, site:2-4, server:3.2 or random:4"
                ))
            })?;
            if let Selector::Sites(sites) = &selector {
                sites
                    .clone()
                    .try_for_each(|site| workload.cluster.ensure_site(keys, site))?;
            }
            Ok(selector)
        });
        selectors
            .collect::<Result<_, _>>()
            .map(|selectors| Some(Self(selectors)))
    }
}

impl Selector {
    fn parse(text: &str) -> Option<Self> {
        if text == "all" {
            return Some(Self::All);
        }
        match text.split_once(':')? {
            ("site", sites) => {
                let (first, last) = sites.split_once('-').unwrap_or((sites, sites));
                let sites = first.parse().ok()?..=last.parse().ok()?;
                (!sites.is_empty()).then_some(Self::Sites(sites))
            }
            ("server", name) => name.parse().ok().map(Self::Server),
            ("random", count) => count
                .parse()
                .ok()
                .filter(|&count| count > 0)
                .map(Self::Random),
            _ => None,
        }
    }
}

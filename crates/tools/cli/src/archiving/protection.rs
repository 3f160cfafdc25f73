//! Refuses a store in which one thief, or one eavesdropper, could do what cannot be undone.

use std::net::IpAddr;

use anyhow::ensure;
use archive::{Location, Store};
use directory::{Archive, ServerId};

use super::Probe;
use crate::group::Group;

#[derive(Default, clap::Args)]
pub struct Risks {
    /// Use the store though a server's key could delete its objects for good, as it can in any folder
    // It allows a folder, or a bucket without versioning. The gain was not measured. Off by default, since one stolen
    // server could then destroy the only copy of old history. Turn it on when something else keeps copies that no server
    // can reach, such as snapshots of the folder. See journal/guarding-the-archive.md.
    #[arg(long, env = "WRENFIELD_UNPROTECTED_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    pub unprotected: bool,
    /// Use an http:// endpoint that is not on loopback
    // It allows a store that has no certificate. The gain was not measured. Off by default, since every report would
    // cross the network in the clear. Turn it on when a tunnel encrypts that. See journal/guarding-the-archive.md.
    #[arg(long)]
    pub plain_http: bool,
}

impl Risks {
    /// For a restore. No server runs yet, but each will be given the key that `store` has.
    pub fn check_from_here(&self, url: &str, store: &Store, group: u64) -> anyhow::Result<()> {
        let location = url.parse()?;
        self.check_endpoint(&location)?;
        if self.unprotected {
            return Ok(());
        }
        let path = storage::ownership::probe_path(group, rand::random(), ServerId(0));
        let probe = || {
            if let Location::S3 { .. } = location {
                store.put(&path, b"probe")?;
                store.delete(&path)?;
            }
            store.try_to_destroy(&path)
        };
        match probe() {
            Ok(None) => Ok(()),
            Ok(Some(why)) => self.check_deletions(url, why, true),
            Err(error) => self.check_deletions(url, &unchecked(error), true),
        }
    }

    /// For the stores that a group had before the root was asked about any.
    pub fn check_present_stores(&self, group: &mut Group) -> anyhow::Result<()> {
        let latest = group.latest_directory()?;
        let stores = latest.archive.iter().flat_map(Archive::stores);
        for (region, url) in stores.filter(|_| !self.unprotected) {
            let (region, layout) = (&region, &latest.layout);
            if !layout.regions_in_use().contains(&region) {
                continue;
            }
            let tried = Probe {
                region,
                url,
                layout,
            }
            .each_server(group, true);
            if let Some(why) = tried.map_or_else(|it| Some(unchecked(it)), |it| it.unprotected) {
                self.check_deletions(url, &why, true)?;
            }
        }
        Ok(())
    }

    pub(super) fn check_endpoint(&self, location: &Location) -> anyhow::Result<()> {
        let is_loopback = |host: &str| {
            host == "localhost"
                || host
                    .trim_matches(['[', ']'])
                    .parse()
                    .is_ok_and(|it: IpAddr| it.is_loopback())
        };
        ensure!(
            self.plain_http || location.plain_http_host().is_none_or(|it| is_loopback(&it)),
            "reports would cross the network to {location} unencrypted, so nothing was changed. Give an https:// \
             endpoint, or --plain-http if something else encrypts that path"
        );
        Ok(())
    }

    /// `why` is what a probe has found. A store that the root has already allowed is only warned of.
    pub(super) fn check_deletions(&self, url: &str, why: &str, is_new: bool) -> anyhow::Result<()> {
        let harm = format!(
            "one stolen server could destroy all the history in {url}: {why}. Use a bucket with versioning, where the \
             servers' keys may list versions and not delete them"
        );
        if !self.unprotected {
            ensure!(
                !is_new,
                "{harm}. If you keep other copies that no server can reach, repeat this with --unprotected"
            );
            eprintln!("warning: {harm}");
        }
        Ok(())
    }
}

pub(super) fn unchecked(error: impl std::fmt::Display) -> String {
    format!("its versions cannot be checked ({error})")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_refused_off_loopback_unless_it_is_asked_for() {
        let check = |risks: &Risks, endpoint| {
            risks.check_endpoint(&format!("s3://lake?endpoint={endpoint}").parse().unwrap())
        };
        for endpoint in [
            "https://store.invalid",
            "http://localhost:9000",
            "http://127.8.0.1",
            "http://[::1]:1",
        ] {
            assert!(check(&Risks::default(), endpoint).is_ok(), "{endpoint}");
        }
        for endpoint in [
            "http://store.invalid",
            "HTTP://192.0.2.1:9000",
            "http://127.0.0.1.invalid",
        ] {
            assert!(check(&Risks::default(), endpoint).is_err(), "{endpoint}");
            assert!(
                check(
                    &Risks {
                        plain_http: true,
                        ..Risks::default()
                    },
                    endpoint
                )
                .is_ok(),
                "{endpoint}"
            );
        }
    }
}

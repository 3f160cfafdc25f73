//! The `[cluster]` table: the group's shape, and the distances within it.

use std::time::Duration;

use crate::{
    Error, ServerName, Site,
    keys::{Amount, Interval, Keys, Millis},
};

const MAX_SITES: Site = 60;
/// Enough that two dark sites leave one.
const FURTHER_ADDRESSES: u16 = 3;
const MAX_SERVERS: usize = 60 * 8;

#[derive(Clone, Debug)]
pub struct Cluster {
    pub sites: Site,
    pub servers_per_site: u16,
    /// The round trip between neighbouring sites, and between the first and the last.
    pub site_rtt: [Duration; 2],
    /// One for each site.
    pub site_weights: Vec<f64>,
    /// Those of the first sites. The rest name none.
    pub site_zones: Vec<String>,
    /// `None` leaves it to the product.
    pub spread: Option<String>,
    /// Whether the driver runs `wrenfield redundancy light` before the load begins.
    // Off by default, as in the product. Turn it on to measure its bytes or its waits. See journal/light-voters.md.
    pub light_voters: bool,
    /// How late the router learns that a server came or went.
    pub converge: Duration,
    /// How long a server has between SIGTERM and SIGKILL.
    pub stop_grace: Duration,
    /// The same within a site that has another server to use, if that is sooner.
    pub converge_in_site: Option<Duration>,
    /// How many addresses there are beside the one that every site announces.
    pub further_addresses: u16,
    pub rekey_period: Duration,
    /// Whether the driver gives the group an archive, in an S3-compatible server of its own.
    // It puts uploads and archived reads under the load. The gain was not measured. Off by default, since its S3 server
    // takes cores from the group. Turn it on for a workload about the archive. See journal/the-archive.md.
    pub archive: bool,
    /// `None` leaves it to the product.
    pub archive_after: Option<Duration>,
    /// The age at which reports expire. `None` keeps them for ever.
    pub retention: Option<Duration>,
    /// Whether servers may hand the kernel several replies in one buffer, which real anycast does not allow.
    pub segmentation_offload: bool,
}

impl Cluster {
    pub(crate) fn parse(keys: &mut Keys) -> Result<Self, Error> {
        let sites: Site = keys.required("sites")?;
        let servers_per_site: u16 = keys.required("servers_per_site")?;
        keys.ensure(
            (1..=MAX_SITES).contains(&sites),
            format!("`sites` must be from 1 to {MAX_SITES}"),
        )?;
        keys.ensure(
            (1..=MAX_SERVERS).contains(&(usize::from(sites) * usize::from(servers_per_site))),
            format!("a group has from 1 to {MAX_SERVERS} servers"),
        )?;

        let site_rtt = match keys.optional::<Vec<Millis>>("site_rtt_ms")?.as_deref() {
            None => [Duration::ZERO; 2],
            Some(&[Millis(near), Millis(far)]) => [near, far],
            Some(_) => return Err(keys.invalid("`site_rtt_ms` must be [near, far]")),
        };
        let weights = keys.optional("site_weights")?.unwrap_or(vec![Amount(1.0)]);
        let site_weights: Vec<f64> = weights
            .iter()
            .map(|weight| weight.0)
            .cycle()
            .take(sites.into())
            .collect();
        keys.ensure(
            site_weights.iter().any(|&weight| weight > 0.0),
            "`site_weights` leaves the vehicles no home",
        )?;

        let site_zones: Vec<String> = keys.optional("site_zones")?.unwrap_or_default();
        keys.ensure(
            site_zones.len() <= sites.into(),
            "`site_zones` has more names than there are sites",
        )?;

        let further_addresses = keys.optional("further_addresses")?;
        let further_addresses = further_addresses.unwrap_or(FURTHER_ADDRESSES.min(sites));
        keys.ensure(
            further_addresses <= FURTHER_ADDRESSES.min(sites),
            format!("`further_addresses` is at most {FURTHER_ADDRESSES}, and at most `sites`"),
        )?;

        let archive = keys.optional("archive")?.unwrap_or(false);
        let archive_after = keys.seconds("archive_after_s")?;

        Ok(Self {
            archive,
            archive_after,
            retention: keys.optional("retention_s")?.map(|Interval(age)| age),
            segmentation_offload: keys.optional("segmentation_offload")?.unwrap_or(true),
            sites,
            servers_per_site,
            site_rtt,
            site_weights,
            site_zones,
            spread: keys.optional("spread")?,
            light_voters: keys.optional("light_voters")?.unwrap_or(false),
            converge: keys
                .seconds("converge_s")?
                .unwrap_or(Duration::from_secs(1)),
            stop_grace: keys
                .seconds("stop_grace_s")?
                .unwrap_or(Duration::from_secs(10)),
            converge_in_site: keys.seconds("converge_in_site_s")?,
            further_addresses,
            rekey_period: keys
                .optional("rekey_period_s")?
                .map_or(Duration::from_secs(3600), |Interval(time)| time),
        })
    }

    pub(crate) fn ensure_site(&self, keys: &Keys, site: Site) -> Result<(), Error> {
        keys.ensure(
            (1..=self.sites).contains(&site),
            format!("there is no site {site}, only 1 to {}", self.sites),
        )
    }

    /// A list of sites, which is all of them if it is left out.
    pub(crate) fn parse_sites(
        &self,
        keys: &mut Keys,
        key: &'static str,
    ) -> Result<Vec<Site>, Error> {
        let sites: Vec<Site> = keys
            .optional(key)?
            .unwrap_or_else(|| (1..=self.sites).collect());
        keys.ensure(!sites.is_empty(), format!("`{key}` names no site"))?;
        sites
            .iter()
            .try_for_each(|&site| self.ensure_site(keys, site))?;
        Ok(sites)
    }

    /// The servers that the group is founded with, by site and then number.
    pub fn servers(&self) -> impl Iterator<Item = ServerName> + use<> {
        let numbers = 1..=self.servers_per_site;
        (1..=self.sites).flat_map(move |site| {
            numbers
                .clone()
                .map(move |number| ServerName { site, number })
        })
    }

    /// The sites that announce each further address. They take turns, so that neighbours differ.
    pub fn announcers(&self) -> impl Iterator<Item = Vec<Site>> + use<> {
        let (sites, count) = (self.sites, self.further_addresses);
        (1..=count).map(move |first| (first..=sites).step_by(count.into()).collect())
    }

    pub fn rtt(&self, a: Site, b: Site) -> Duration {
        let Some(sites_between) = a.abs_diff(b).checked_sub(1) else {
            return Duration::ZERO;
        };
        let [near, far] = self.site_rtt;
        let along = u32::from(sites_between);
        let whole = u32::from(self.sites.saturating_sub(2).max(1));
        (near * whole.saturating_sub(along) + far * along) / whole
    }
}

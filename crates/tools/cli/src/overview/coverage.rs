//! Whether the published addresses let vehicles step round any two dark sites. It changes no assessment, since routes
//! move in the end.

use std::net::SocketAddr;

use directory::{Layout, Published, SiteId};
use serde::Serialize;

use crate::text;

#[derive(Serialize)]
pub struct Coverage {
    serial: u32,
    listed: Vec<Listed>,
    /// One or two sites whose loss would leave vehicles waiting for routes. `None` if there are none.
    uncovered: Option<Vec<String>>,
}

#[derive(Serialize)]
struct Listed {
    address: SocketAddr,
    /// Those that still have servers. `None` for home, which is every site's.
    sites: Option<Vec<String>>,
}

impl Coverage {
    /// `None` if vehicles have only the address that they were given.
    pub fn of(published: Option<&Published>, layout: &Layout) -> Option<Self> {
        let published = published?;
        let name = |id: &SiteId| {
            let has_servers = layout.servers().any(|(_, it)| it.site == *id);
            let site = layout.sites.get(id).filter(|_| has_servers)?;
            Some(site.name.escape_debug().to_string())
        };
        let listed = Vec::from_iter(published.addresses().map(|(address, sites)| Listed {
            address,
            sites: (!sites.is_empty()).then(|| sites.iter().filter_map(name).collect()),
        }));
        let weakness = published.weakness(layout);
        (!listed.is_empty()).then(|| Self {
            serial: published.list.serial(),
            listed,
            uncovered: weakness.map(|it| it.iter().filter_map(name).collect()),
        })
    }

    pub fn line(&self) -> String {
        let count = text::number(self.listed.len() as u64);
        match self.uncovered.as_deref() {
            None => {
                format!(
                    "vehicles have {count} addresses, which leave them a path after the loss of any two sites"
                )
            }
            Some(sites) => format!(
                "vehicles would wait for routes after the loss of {} {}; see `wrenfield addresses`",
                if sites.len() == 1 { "site" } else { "sites" },
                text::list(sites)
            ),
        }
    }

    pub fn render(&self) -> String {
        let row = |Listed { address, sites }: &Listed| {
            let sites = match sites.as_deref() {
                None => "home: every site".into(),
                Some([]) => "no site that has servers".into(),
                Some(sites) => sites.join(", "),
            };
            format!("{address:<24} {sites}\n")
        };
        let verdict = match &self.uncovered {
            None => "they cover the loss of any two sites".into(),
            Some(sites) => format!(
                "they do not cover the loss of {}: that takes three further addresses in each family, each with sites of its own",
                text::list(sites)
            ),
        };
        let rows = String::from_iter(self.listed.iter().map(row));
        format!("{rows}list {}; {verdict}\n", self.serial)
    }
}

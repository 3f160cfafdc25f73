//! `placement`: says which losses the group would survive, and sets its zones and its spread.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use authority::Paths;
use directory::{Layout, PlacementChange, Spread, Zone};

use crate::{group::Target, survival::Losses, text};

/// Show which losses of sites the group would survive, or name its zones, or choose how voters are spread
///
/// What is left out stays as it is. Replicas then move by themselves, and reports go on meanwhile.
#[derive(clap::Args)]
pub struct Placement {
    /// Say that these sites may fail together, as on one power grid. Give it once for each zone
    #[arg(long, value_name = "NAME=SITE,SITE", value_parser = zone_and_sites)]
    zone: Vec<(Zone, Vec<String>)>,
    /// Take these sites out of their zones
    #[arg(long, value_name = "SITE,SITE", value_delimiter = ',')]
    no_zone: Vec<String>,
    /// wide: survive any three neighbouring sites. quick: commit in the nearest. paired: two voters at home, for fewer
    /// bytes between sites. nearest: the five nearest sites
    #[arg(long)]
    spread: Option<Spread>,
    /// Keep the quiet shards of each site that has five servers or more on the same few servers, which saves CPU
    #[arg(long, value_name = "on|off", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    gather: Option<bool>,
    #[command(flatten)]
    target: Target,
}

fn zone_and_sites(text: &str) -> Result<(Zone, Vec<String>), &'static str> {
    let (zone, sites) = text
        .split_once('=')
        .ok_or("write it like iberia=lisbon,madrid")?;
    Ok((zone.parse()?, sites.split(',').map(Into::into).collect()))
}

impl Placement {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let directory = group.latest_directory()?;
        let mut layout = directory.layout;
        let change = self.change(&layout)?;
        if change != PlacementChange::default() {
            group.finish(|server| server.set_placement(&change))?;
            layout.change_placement(&change)?;
        }
        println!("spread   {}", layout.spread);
        println!("gather   {}", if layout.gathers { "on" } else { "off" });
        println!("zones    {}", zones_line(&layout));
        if change != PlacementChange::default() {
            println!(
                "Replicas now move wherever that is better. `wrenfield placement` shows how far they have got."
            );
            return Ok(());
        }
        let losses = Losses::of(&layout);
        println!("survives {}", losses.summary());
        let table = losses.table();
        if !table.is_empty() {
            print!("\n{table}");
        }
        Ok(())
    }

    fn change(&self, layout: &Layout) -> anyhow::Result<PlacementChange> {
        let named = self.zone.iter();
        let named =
            named.flat_map(|(zone, sites)| sites.iter().map(move |it| (it, Some(zone.clone()))));
        let mut zones = BTreeMap::new();
        for (name, zone) in named.chain(self.no_zone.iter().map(|it| (it, None))) {
            let site = layout.sites.iter().find(|(_, it)| it.name == *name);
            let (&id, _) = site.with_context(|| {
                format!("there is no site named {name:?}; `wrenfield status` lists them")
            })?;
            ensure!(
                *zones.entry(id).or_insert(zone.clone()) == zone,
                "site {name} can be in only one zone, so name it once"
            );
        }
        let (spread, gather) = (self.spread, self.gather);
        Ok(PlacementChange {
            spread,
            gather,
            zones,
        })
    }
}

fn zones_line(layout: &Layout) -> String {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for site in layout.sites.values() {
        zones
            .entry(site.zone.as_ref())
            .or_default()
            .push(site.name.escape_debug());
    }
    let in_none = zones.remove(&None);
    if zones.is_empty() {
        return "none are named".into();
    }
    let named = zones.into_iter();
    let named =
        named.flat_map(|(zone, sites)| Some(format!("{} has {}", zone?, text::list(sites))));
    let in_none = in_none.map(|sites| format!("none has {}", text::list(sites)));
    Vec::from_iter(named.chain(in_none)).join("; ")
}

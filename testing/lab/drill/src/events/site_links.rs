//! The steps that change the links between sites.

use std::time::Duration;

use workload::{Action, Phase, Site, SiteLink, Step, Workload};

use super::Stage;

impl Stage<'_> {
    pub(super) fn shape_site_links(&self, steps: Vec<Step>) -> anyhow::Result<()> {
        let Workload { wan, cluster, .. } = self.workload;
        let Some((declared, wan)) = wan.as_ref().zip(self.group.wan.as_ref()) else {
            return Ok(());
        };
        // Oldest first, so that for each setting the newest wins.
        let link_of = |site: Site, active: &[usize]| {
            active.iter().fold(declared.link, |base, &run| {
                match &self.timeline.event_of(run).action {
                    Action::Wan { sites, link } if sites.contains(&site) => link.over(base),
                    _ => base,
                }
            })
        };
        let apply = |active: &[usize]| {
            for site in 1..=cluster.sites {
                wan.links.set(usize::from(site) - 1, link_of(site, active));
            }
        };
        let mut active = Vec::new();
        apply(&active);
        for step in steps
            .into_iter()
            .take_while(|step| self.clock.sleep_until(step.at))
        {
            if step.phase == Phase::Begin {
                active.push(step.run);
            } else {
                active.retain(|&run| run != step.run);
            }
            apply(&active);
            if let Action::Wan { sites, .. } = &self.timeline.event_of(step.run).action {
                let link = describe(link_of(sites[0], &active));
                let what = format!(
                    "the links of sites {sites:?} changed; site {} has {link}",
                    sites[0]
                );
                self.logbook.changed(step.run, what);
            }
        }
        Ok(())
    }
}

fn describe(link: SiteLink) -> String {
    let [up, down] = [link.up_mbit_s, link.down_mbit_s]
        .map(|rate| rate.map_or("no limit".into(), |mbit_s| format!("{mbit_s} Mbit/s")));
    let mut words = format!("{up} up, {down} down, {:.1}% loss", link.loss * 100.0);
    if link.delay > Duration::ZERO {
        words += &format!(", {:?} more delay", link.delay);
    }
    words
}

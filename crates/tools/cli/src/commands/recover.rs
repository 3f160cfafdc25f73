//! `recover`: undoing whatever a stolen server has written in the directory.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use api::PublicDirectory;
use authority::{Authority, Paths};
use directory::{Layout, LogId, Member, PrefixClaims, ReplicaReports, ServerId, Statements};

use crate::{
    archiving,
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target, find_server},
    text,
};

/// Rebuild the group's directory after a stolen server has written to it. This needs the root key
///
/// It is for when `remove --now` or `rekey --fresh` fails, or `status` shows servers, addresses or removals that
/// are not yours. It takes the servers from the records beside the root key, and each log's place from its own
/// replicas. It is also a `rekey --fresh`. Retention, the archive and the quota go back to their defaults, and drains stop.
#[derive(clap::Args)]
pub struct Recover {
    /// The ids or names of stolen servers that have not been removed from here yet
    #[arg(value_name = "STOLEN")]
    stolen: Vec<String>,
    /// Take back these servers, which the thief removed. With no ids, leave every removal as it is
    #[arg(long, value_name = "ID,...", value_delimiter = ',', num_args = 0..=1)]
    reinstate: Option<Vec<u16>>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Recover {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut authority = Authority::open(paths.dir())?;
        let members = authority.plan().members()?;
        let stolen = self
            .stolen
            .iter()
            .map(|it| find_server(&members, it))
            .collect::<Result<_, _>>()?;
        self.ask_if_needed(&stolen, &authority, paths)?;
        // First, so that nothing below listens to a thief.
        for id in stolen {
            authority.servers().retire(id)?;
        }
        let mut group = self.target.connect(paths)?;
        let recorded = authority.plan().members_in_service()?;
        let seen = group.at_each(&recorded, |server| {
            server.with_timeout(PROBE_TIMEOUT).directory()
        });
        let seen: Vec<_> = seen.into_values().flatten().collect();
        let latest = seen
            .iter()
            .max_by_key(|it| it.version)
            .context("no server answers; start them first")?;
        let mut signed = Statements::default();
        seen.iter()
            .for_each(|it| signed.merge(&authority.verified(&it.signed)));

        let mut layout = list_servers(&authority, &group, &seen)?;
        signed.prefixes.merge(&authority.prefixes());
        list_added_roots(&mut layout, &signed.prefixes, &seen)?;
        layout.removed.extend(signed.unsafe_recoveries().servers);
        let unexplained: BTreeSet<_> = (seen.iter().flat_map(|it| &it.layout.removed))
            .filter(|id| layout.members.contains_key(id) && !layout.removed.contains(id))
            .collect();
        ensure!(
            unexplained.is_empty() || self.reinstate.is_some(),
            "servers {} have been removed, but not from here; repeat this with --reinstate and the ids of those \
             that you did not remove yourself. Each will be given the new group secret",
            text::list(&unexplained)
        );
        let reinstated = self.reinstate.unwrap_or_default();
        layout.removed.extend(
            unexplained
                .into_iter()
                .filter(|id| !reinstated.contains(&id.0)),
        );

        let servers: BTreeMap<_, _> = layout
            .servers()
            .map(|(id, member)| (id, member.clone()))
            .collect();
        let earlier = ask_for_replicas(&group, &servers)?;
        let replicas = ask_for_replicas(&group, &servers)?;
        let secret = authority.fresh_series(signed.key_id())?;
        let series = secret.series();
        let recovery = layout.place_as_found([&earlier, &replicas], &signed, series);
        let replaced = recovery
            .abandoned
            .iter()
            .filter(|id| !signed.has_abandoned(**id));
        let replaced = Vec::from_iter(replaced.copied().map(LogId::Shard));
        layout
            .members
            .iter()
            .filter(|(id, _)| layout.removed.contains(id))
            .for_each(|(_, it)| group.avoid(it));

        let recover = api::Recover {
            secret,
            recovery: authority.sign(recovery),
            layout,
        };
        for (id, answer) in group.at_each(&servers, |server| server.recover(&recover)) {
            let _begun =
                answer.with_context(|| format!("server {id} has not recovered; run this again"))?;
        }
        println!(
            "rebuilt the directory at servers {}",
            text::list(servers.keys())
        );
        group.finish(|server| server.recover(&recover))?;
        authority.adopt_handshake_key(*recover.secret.handshake_key())?;
        println!(
            "recovered: the group secret and every seed are new (series {series}), and vehicles are handshaking again"
        );
        if !replaced.is_empty() {
            println!(
                "replaced {}, to which a parent had closed, but which too few servers hold ever to open",
                text::logs(&replaced)
            );
        }
        if latest.retention.is_some() {
            println!("retention is now off; `wrenfield retain` sets it again");
        }
        if let Some(archive) = &latest.archive {
            println!(
                "the archive was {}, and is forgotten; if that is yours, run `wrenfield archive set`",
                archiving::describe(archive, &latest.layout).escape_debug()
            );
        }
        println!(
            "repeat any `quota`, `revoke --unregistered` or unfinished `drain`, and watch `wrenfield status` for repair"
        );
        Ok(())
    }

    /// `remove` would refuse a third of a log's servers. A thief's lies can add or spare a question, and no more.
    fn ask_if_needed(
        &self,
        stolen: &BTreeSet<ServerId>,
        authority: &Authority,
        paths: &Paths,
    ) -> anyhow::Result<()> {
        let (named, others): (BTreeMap<_, _>, _) = authority
            .plan()
            .members_in_service()?
            .into_iter()
            .partition(|(id, _)| stolen.contains(id));
        if named.is_empty() {
            return Ok(());
        }
        let group = self.target.connect(paths)?;
        let seen = group.at_each(&others, |server| {
            server.with_timeout(PROBE_TIMEOUT).directory()
        });
        let latest = seen.into_values().flatten().max_by_key(|it| it.version);
        let mut layout =
            latest.map_or_else(|| authority.directory().layout.clone(), |it| it.layout);
        layout.removed = authority
            .plan()
            .retired()
            .chain(named.keys().copied())
            .collect();
        let logs = layout.placements().map(|(log, _)| log);
        let stopped = Vec::from_iter(logs.filter(|log| layout.lost_holders(*log).is_some()));
        if stopped.is_empty() {
            return Ok(());
        }
        self.consent.ask(&format!(
            "This removes {} for good.\n* That would stop {}, until `wrenfield unsafe-recover`, which may lose \
             acknowledged reports.\nIf a server is only down, start it instead.",
            text::servers(&Vec::from_iter(named.into_keys())),
            text::logs(&stopped)
        ))
    }
}

fn ask_for_replicas(
    group: &Group,
    servers: &BTreeMap<ServerId, Member>,
) -> anyhow::Result<ReplicaReports> {
    let answers = group.at_each(servers, |server| {
        server.with_timeout(PROBE_TIMEOUT).replicas()
    });
    let reports = answers.into_iter().map(|(id, answer)| {
        // A silent one could be all that knows where some log has got to.
        let answer = answer
            .with_context(|| format!("server {id} must answer: start it, or name it as stolen"))?;
        Ok((id, answer.replicas))
    });
    reports.collect()
}

/// The founding layout, with the servers on record here, and any other that can prove that it is one: a
/// provisioner may have added it.
fn list_servers(
    authority: &Authority,
    group: &Group,
    seen: &[PublicDirectory],
) -> anyhow::Result<Layout> {
    let plan = authority.plan();
    let mut layout = Layout {
        sites: plan
            .numbered_sites()
            .map(|(id, site)| (id, site.clone()))
            .collect(),
        members: plan.members()?,
        removed: plan.retired().collect(),
        ..authority.directory().layout.clone()
    };
    let mut others = BTreeMap::<ServerId, Member>::new();
    for theirs in seen.iter().map(|it| &it.layout) {
        let unknown = theirs
            .members
            .iter()
            .filter(|(id, _)| !layout.members.contains_key(id));
        others.extend(unknown.map(|(&id, member)| {
            (
                id,
                Member {
                    draining: false,
                    ..member.clone()
                },
            )
        }));
    }
    // A thief may have listed thousands.
    for some in Vec::from_iter(others)
        .chunks(256)
        .map(|some| BTreeMap::from_iter(some.iter().cloned()))
    {
        for (id, answer) in group.at_each(&some, |server| {
            server.with_timeout(PROBE_TIMEOUT).replicas()
        }) {
            let site = seen
                .iter()
                .find_map(|it| it.layout.sites.get(&some[&id].site));
            match answer {
                Ok(answer) if answer.server == id => {
                    layout.add(id, some[&id].clone(), site.cloned())?
                }
                _ => println!(
                    "leaving out server {id}, which is not on record here and does not answer"
                ),
            }
        }
    }
    Ok(layout)
}

/// A root's claim names its site and its first voters. If the records here are old, those may have come and gone
/// without them, so they are taken from the group, but only as removed.
fn list_added_roots(
    layout: &mut Layout,
    claims: &PrefixClaims,
    seen: &[PublicDirectory],
) -> anyhow::Result<()> {
    for claim in claims.iter().filter(|it| it.is_confirmed) {
        for theirs in seen.iter().map(|it| &it.layout) {
            for id in claim
                .initial_voters
                .iter()
                .filter(|id| theirs.removed.contains(id))
            {
                if let Some(member) = theirs.members.get(id)
                    && !layout.members.contains_key(id)
                {
                    layout.add(*id, member.clone(), theirs.sites.get(&member.site).cloned())?;
                    layout.removed.insert(*id);
                }
            }
            if let Some(home) = theirs.sites.get(&claim.home) {
                layout.sites.entry(claim.home).or_insert(home.clone());
            }
        }
        layout.follow_claims(claims);
        ensure!(
            layout.shards.contains_key(&claim.prefix.root()),
            "shard {} began on {}, and some of those are not on record here and do not answer. Start them or remove \
             them, or use a later copy of the authority's folder",
            claim.prefix.root(),
            text::servers(&claim.initial_voters)
        );
    }
    Ok(())
}

//! Which servers the group has, for `recover`. The records beside the root key lack whatever a provisioner has added,
//! and any directory may be a thief's. So a server that only a directory lists counts once it answers with its own key.
//! That proves nothing of its site or its other addresses, for which a plan or the operator must vouch.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use api::PublicDirectory;
use directory::{
    Addresses, Layout, LogId, Member, PrefixClaims, ReplicaReports, ReplicaStage, ReplicaState,
    ServerId, Site,
};

use crate::{Folder, Roster, Servers, histories::Histories, text, wishes::Wishes};

pub struct RollCall {
    /// The founding placements, with every server that has been found, and every removal.
    pub layout: Layout,
    /// The directory of each server that answered.
    pub(crate) seen: Vec<PublicDirectory>,
    /// Those that some directory has as removed, and the records here do not.
    pub removed_elsewhere: BTreeSet<ServerId>,
    /// Those that only a directory lists, and that do not answer.
    pub silent: BTreeSet<ServerId>,
    /// Those on record here whose id is another server's in some directory.
    disputed: BTreeMap<ServerId, String>,
    /// The records here.
    ours: Roster,
    /// What the plans say of the servers that were added with them. The rest of a plan was copied from a directory.
    first_hand: Vec<(ServerId, Description)>,
}

/// What somebody says of a server.
type Description = (Member, Site);

/// A recovery gives its secret to every server that it keeps, and goes by what their logs say.
fn of_another_history(ids: &[ServerId]) -> String {
    format!(
        "another history than the group's is running on {}: one that a restore in place has ended, or a rehearsal. The \
         group was not changed. Start each on an empty data directory, or stop it and name it as stolen, and run this again",
        text::servers(ids)
    )
}

impl RollCall {
    pub fn take(
        folder: &impl Folder,
        group: &mut impl Servers,
        wishes: &Wishes,
    ) -> anyhow::Result<Self> {
        let (ours, reinstated) = (folder.roster()?, wishes.reinstated());
        let mut roll = Self {
            layout: Layout {
                sites: ours.sites.clone(),
                members: ours.members.clone(),
                removed: &wishes.stolen | &ours.retired,
                ..folder.founding().layout.clone()
            },
            seen: Vec::new(),
            removed_elsewhere: BTreeSet::new(),
            silent: BTreeSet::new(),
            disputed: BTreeMap::new(),
            ours: ours.clone(),
            first_hand: Vec::new(),
        };
        let mut recorded = ours.in_service();
        recorded.retain(|id, _| !wishes.stolen.contains(id));
        let answers = group.directories(&recorded);
        for it in answers.values() {
            folder.check_group(it.group)?;
        }
        let histories = Histories::verified(folder, answers.iter().map(|(id, it)| (Some(*id), it)));
        let others = answers.iter().filter(|(_, it)| !histories.goes_on(it));
        let others = Vec::from_iter(others.map(|(id, _)| *id));
        ensure!(others.is_empty(), of_another_history(&others));
        let on_record = Vec::from_iter(answers.keys().copied());
        roll.seen.extend(answers.into_values());
        let mut silence = Ok(());
        if roll.seen.is_empty() {
            // All of those may have been replaced, and --api may name one of the others.
            silence = group.any_directory().map(|it| roll.seen.push(it));
        }
        let mut copied = Vec::new();
        for theirs in &wishes.plans {
            for (&id, member) in &theirs.members {
                let it = (member.clone(), theirs.sites[&member.site].clone());
                if !theirs.first_hand.contains(&id) {
                    copied.push((id, it));
                    continue;
                }
                if !ours.first_hand.contains(&id) && !roll.lists_as(id, &it) {
                    roll.layout.members.remove(&id);
                }
                roll.first_hand.push((id, it));
            }
            let removed = theirs.retired.iter().filter(|id| !reinstated.contains(id));
            roll.layout.removed.extend(removed);
        }
        let vouched = [roll.first_hand.clone(), copied].concat();

        // Each server that is found may know of more.
        let mut tried = BTreeSet::new();
        loop {
            let removed = roll.seen.iter().flat_map(|it| &it.layout.removed);
            let removed = removed.filter(|id| !roll.layout.removed.contains(id));
            roll.removed_elsewhere
                .extend(removed.filter(|id| !reinstated.contains(id)));
            let mut next = BTreeMap::<ServerId, Description>::new();
            for (id, it) in vouched.iter().cloned().chain(roll.described()) {
                let is_settled = roll.layout.members.contains_key(&id) || roll.is_removed(id);
                if !is_settled
                    && !next.contains_key(&id)
                    && tried.insert((id, it.0.addresses.api.clone()))
                {
                    next.insert(id, it);
                }
            }
            if next.is_empty() {
                break;
            }
            let members = next.iter().map(|(&id, it)| (id, it.0.clone())).collect();
            for (id, directory) in group.directories(&group.genuine(&members)) {
                let counted = (roll.seen.iter().enumerate())
                    .map(|(nth, it)| (on_record.get(nth).copied(), it));
                let histories =
                    Histories::verified(folder, counted.chain([(Some(id), &directory)]));
                ensure!(histories.goes_on(&directory), of_another_history(&[id]));
                ensure!(
                    roll.seen.iter().all(|it| histories.goes_on(it)),
                    "server {id} is of a later history than the servers on record here, so nothing was changed. \
                         Stop those that had no part in the last restore, and run this again"
                );
                roll.list(id, next[&id].clone(), folder)?;
                roll.seen.push(directory);
            }
        }
        if roll.seen.is_empty() {
            silence.context("no server answers; start them first, or name one with --api")?;
        }
        roll.seen
            .iter()
            .try_for_each(|it| folder.check_group(it.group))?;

        roll.layout.removed.extend(&roll.removed_elsewhere);
        for (id, (member, site)) in Vec::from_iter(vouched.into_iter().chain(roll.described())) {
            match roll.layout.members.get(&id) {
                Some(ours) if ours.addresses.api != member.addresses.api => {
                    roll.disputed.insert(id, member.addresses.api);
                }
                Some(_) => {}
                // A log may have begun on it, or still count it as a voter.
                None if roll.is_removed(id) => {
                    roll.layout.sites.entry(member.site).or_insert(site);
                    roll.layout.members.insert(id, member);
                }
                // No thief made it up, so it must answer like any that is on record.
                None if roll.was_added_as(id, &member) => roll.list(id, (member, site), folder)?,
                None => _ = roll.silent.insert(id),
            }
        }
        Ok(roll)
    }

    pub fn latest(&self) -> &PublicDirectory {
        let latest = self.seen.iter().max_by_key(|it| it.version);
        latest.expect("some server has answered")
    }

    /// Whether a plan has added this server, and the group has admitted it.
    fn was_added_as(&self, id: ServerId, member: &Member) -> bool {
        let is_same = |it: &Member| it.addresses.api == member.addresses.api;
        let mut listed = self.seen.iter().filter_map(|it| it.layout.members.get(&id));
        let mut planned = self.first_hand.iter().filter(|it| it.0 == id);
        listed.any(is_same) && planned.any(|(_, it)| is_same(&it.0))
    }

    fn lists_as(&self, id: ServerId, (member, site): &Description) -> bool {
        self.layout.members.get(&id).is_some_and(|it| {
            (&it.name, it.site, &it.addresses) == (&member.name, member.site, &member.addresses)
                && self
                    .layout
                    .sites
                    .get(&it.site)
                    .is_some_and(|it| it.is_same_place(site))
        })
    }

    /// Fails if only a directory says where some server is, unless the operator has read that and `vouched` for it.
    pub(crate) fn check_nothing_is_hearsay(&self, vouched: Option<&str>) -> anyhow::Result<()> {
        let mut hearsay = String::new();
        for (id, member) in self.layout.servers() {
            let mut planned = self.first_hand.iter();
            if self.ours.first_hand.contains(&id)
                || planned.any(|(its, it)| *its == id && self.lists_as(id, it))
            {
                continue;
            }
            let Site {
                name,
                location: [x, y],
                region,
                ..
            } = &self.layout.sites[&member.site];
            let Addresses {
                vehicles,
                peers,
                api,
            } = &member.addresses;
            let line = format!(
                "server {id} is in site {}, {name} (at {x},{y} in {region}), with addresses {vehicles},{peers},{api}, and is named {}",
                member.site, member.name
            );
            hearsay += &format!("* {}\n", line.escape_debug());
        }
        // The thief may write again between the operator's two commands.
        let code = &blake3::hash(hearsay.as_bytes()).to_hex()[..32];
        ensure!(
            hearsay.is_empty() || vouched == Some(code),
            "only a directory, which a thief may have written, says that:\n{hearsay}The group was not changed. Give the \
             plan.toml of the provisioner or authority that added each as --plan. If that is lost, name as stolen any \
             server that is described wrongly, and once all of this is true, repeat this with --vouch {code}"
        );
        Ok(())
    }

    fn is_removed(&self, id: ServerId) -> bool {
        self.layout.removed.contains(&id) || self.removed_elsewhere.contains(&id)
    }

    /// All that the directories say of the servers. Drains stop, since a thief may have begun them.
    fn described(&self) -> impl Iterator<Item = (ServerId, Description)> {
        self.seen.iter().flat_map(|PublicDirectory { layout, .. }| {
            layout.members.iter().filter_map(|(&id, member)| {
                let site = layout.sites.get(&member.site)?.clone();
                Some((
                    id,
                    (
                        Member {
                            draining: false,
                            ..member.clone()
                        },
                        site,
                    ),
                ))
            })
        })
    }

    /// Lists a server that has answered. Its site's number may mean another site here, if an `add` was interrupted.
    fn list(
        &mut self,
        id: ServerId,
        (member, site): Description,
        folder: &impl Folder,
    ) -> anyhow::Result<()> {
        let ours = || {
            self.layout
                .members
                .iter()
                .filter(|(_, it)| it.site == member.site)
        };
        let is_admitted = |(id, ours): (&ServerId, &Member)| {
            let mut layouts = self.seen.iter().map(|it| &it.layout);
            folder.founding().layout.members.contains_key(id)
                || layouts.any(|it| {
                    it.members
                        .get(id)
                        .is_some_and(|it| it.addresses.api == ours.addresses.api)
                })
        };
        if !ours().any(is_admitted) {
            if let Some(known) = self
                .layout
                .sites
                .get(&member.site)
                .filter(|it| !it.is_same_place(&site))
                && ours().any(|(id, _)| !self.is_removed(*id))
            {
                bail!(
                    "site {} is {} here, but server {id} is said to be in it as {}. If an `add` from here was interrupted, \
                     run `wrenfield add --reconcile`. Otherwise give its provisioner's plan.toml as --plan",
                    member.site,
                    known.name,
                    site.name.escape_debug()
                );
            }
            self.layout.sites.insert(member.site, site);
        }
        self.layout.members.insert(id, member);
        Ok(())
    }

    pub(crate) fn why_it_must_answer(&self, id: ServerId) -> String {
        let mut why = format!("server {id} must answer: start it, or name it as stolen");
        if let Some(address) = self.disputed.get(&id) {
            why += &format!(
                ". But if its `add` was interrupted, and the group's server {id} at {} is yours, do neither, and run \
                 `wrenfield add --reconcile`",
                address.escape_debug()
            );
        }
        why
    }

    /// A root's claim names its site and its first voters, which may have come and gone without the records here.
    pub(crate) fn list_added_roots(&mut self, claims: &PrefixClaims) -> anyhow::Result<()> {
        let confirmed = || claims.iter().filter(|it| it.is_confirmed);
        for claim in confirmed() {
            if let Some(home) = self
                .seen
                .iter()
                .find_map(|it| it.layout.sites.get(&claim.home))
            {
                self.layout.sites.entry(claim.home).or_insert(home.clone());
            }
        }
        self.layout.follow_claims(claims);
        for claim in confirmed() {
            ensure!(
                self.layout.shards.contains_key(&claim.prefix.root()),
                "shard {} began on {}, and some of those are not on record here and do not answer. Start them, name them \
                 as stolen, or give the plan.toml of the provisioner that added them as --plan",
                claim.prefix.root(),
                text::servers(&claim.initial_voters)
            );
        }
        Ok(())
    }

    /// Those removed elsewhere that are among the `recorded` members, or that a log may count on. To keep any other
    /// removal costs no report, even if a thief made it.
    pub(crate) fn removals_in_doubt(&self, replicas: &ReplicaReports) -> Vec<ServerId> {
        let named = of_the_latest_memberships(replicas).flat_map(|it| it.voters.union(&it.others));
        let placements = self.seen.iter().flat_map(|it| it.layout.placements());
        let needed = BTreeSet::from_iter(
            named
                .chain(placements.flat_map(|(_, it)| &it.holders))
                .chain(self.ours.members.keys()),
        );
        let unexplained = self.removed_elsewhere.iter();
        let unexplained =
            unexplained.filter(|id| !self.layout.unsafe_recoveries.servers.contains(id));
        unexplained
            .filter(|id| needed.contains(id))
            .copied()
            .collect()
    }

    /// A server that a log counts on may be all that has its reports, whatever the records and the directories say.
    pub(crate) fn check_nobody_is_missing(&self, replicas: &ReplicaReports) -> anyhow::Result<()> {
        let states = || replicas.values().flatten();
        let opened = BTreeSet::from_iter(states().filter(|it| it.has_opened()).map(|it| it.log));
        let mut named = Vec::new();
        for state in states() {
            named.extend(state.voters.union(&state.others).map(|&id| (id, state.log)));
            if let ReplicaStage::Closed(children) = state.stage {
                for child in children
                    .iter()
                    .filter(|it| !opened.contains(&LogId::Shard(it.id)))
                {
                    named.extend(child.initial_voters.map(|id| (id, LogId::Shard(child.id))));
                }
            }
        }
        named.retain(|(id, _)| !self.layout.members.contains_key(id) && !self.is_removed(*id));
        let (missing, logs): (BTreeSet<_>, BTreeSet<_>) = named.into_iter().unzip();
        ensure!(
            missing.is_empty(),
            "{} may hold {}, but are not on record here and do not answer. The group was not changed. Start them. If they \
             are running, give the plan.toml of the provisioner that added them as --plan. If they are gone for good, or \
             a thief made them up, name them as stolen",
            text::servers(&Vec::from_iter(missing)),
            text::logs(&Vec::from_iter(logs))
        );
        Ok(())
    }
}

/// Leaves out each replica that has yet to apply a change of membership which another has applied, and which has
/// therefore committed. A new, empty one names its log's first voters, however long ago those left.
fn of_the_latest_memberships(replicas: &ReplicaReports) -> impl Iterator<Item = &ReplicaState> {
    let states = || replicas.values().flatten();
    let mut latest = BTreeMap::<_, u32>::new();
    for state in states() {
        // A thief may have begun a second log under a child's id. That cannot open, and outdoes none that has.
        for has_opened in [false, state.has_opened()] {
            let known = latest.entry((state.log, has_opened)).or_default();
            *known = state.applied.generation.max(*known);
        }
    }
    states().filter(move |it| it.applied.generation == latest[&(it.log, it.has_opened())])
}

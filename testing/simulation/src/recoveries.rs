//! `recover` and `unsafe-recover`, by the commands' own planners. This file is only their folder and their network.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, Result, ensure};
use api::{PublicDirectory, Replicas};
use directory::{
    Abandonment, Directory, Member, PrefixClaims, ReplicaReports, Roots, ServerId, Signed,
    Statement,
};
use orders::{
    Folder, Members, Roster, Servers,
    recovery::{Findings, KeepArchive, Wishes},
};
use server::{Request, Server};

use crate::{
    World,
    world::{member, site},
};

/// The root key that is in force, beside a plan of any age.
pub(crate) struct FolderCopy<'a>(pub &'a World, pub &'a Roster);

pub(crate) struct Calls<'a> {
    world: &'a World,
    /// Those whose certificates the operator refuses.
    ended: BTreeSet<ServerId>,
    /// Answers about replicas that were given some time ago, with the first round last.
    rounds: RefCell<Vec<&'a ReplicaReports>>,
}

impl World {
    /// The plan of a folder with which every server so far was added and removed.
    pub fn roster(&self) -> Roster {
        let homes = || self.machines.iter().map(|(&id, it)| (id, it.site));
        Roster {
            sites: homes().map(|(_, at)| (at, site(at, &self.shape))).collect(),
            members: homes().map(|(id, at)| (id, member(id, at))).collect(),
            first_hand: self.machines.keys().copied().collect(),
            retired: self.gone.clone(),
        }
    }

    /// What every running server would answer at this moment.
    pub fn replica_reports(&self) -> ReplicaReports {
        let replicas = |id| Some((id, self.machines[&id].running()?.server.replicas()));
        self.servers().into_iter().filter_map(replicas).collect()
    }

    /// As `wrenfield recover --yes` does from a folder that is up to date, taking back whomever a thief has removed.
    pub fn recover(&mut self) {
        self.recover_from([&self.replica_reports(); 2]);
    }

    /// Likewise, but it got these two rounds of answers some time ago.
    pub fn recover_from(&mut self, [first, second]: [&ReplicaReports; 2]) {
        let wishes = Wishes {
            reinstate: Some(&self.machines.keys().copied().collect() - &self.gone),
            ..Wishes::default()
        };
        let planned = self.plan_recovery_from(&self.roster(), &wishes, vec![second, first]);
        self.command_at_each(planned.expect("nothing is in doubt").0);
    }

    /// The signed order of a folder that has `roster`, and what its operator is asked first.
    pub fn plan_recovery(
        &mut self,
        roster: &Roster,
        wishes: &Wishes,
    ) -> Result<(Request, Option<String>)> {
        self.plan_recovery_from(roster, wishes, Vec::new())
    }

    fn plan_recovery_from(
        &mut self,
        roster: &Roster,
        wishes: &Wishes,
        rounds: Vec<&ReplicaReports>,
    ) -> Result<(Request, Option<String>)> {
        let mut calls = Calls {
            world: self,
            ended: &roster.retired | &wishes.stolen,
            rounds: rounds.into(),
        };
        let plan = Findings::take(&FolderCopy(self, roster), &mut calls, wishes)?.plan()?;
        let (secret, keep) = (*self.curing_series(), KeepArchive::IfOursOrNeeded);
        let order = plan.sign(&FolderCopy(self, roster), secret, keep);
        Ok((order.body.into(), plan.harm()))
    }

    /// Gives it to every server once, and then repeats it until it is done.
    pub fn command_at_each(&mut self, request: Request) {
        for id in self.servers() {
            self.command_once_at(id, request.clone());
        }
        self.command(request);
    }

    /// The signed order of `wrenfield unsafe-recover`.
    pub fn plan_unsafe_recovery(&mut self, lost: &[ServerId]) -> Request {
        let mut layout = self.directory().layout.clone();
        layout.removed.extend(&self.gone);
        let named = lost.iter().copied().collect();
        let layout = Abandonment::plan(layout, named, &self.replica_reports())
            .and_then(|it| it.accepted(self.trusts_earlier_backups))
            .expect("every log has a replica left");
        Request::UnsafeRecovery {
            unsafe_recoveries: self.sign(layout.unsafe_recoveries),
            secret: self.fresh_series(),
        }
    }
}

impl Folder for FolderCopy<'_> {
    fn founding(&self) -> &Directory {
        &self.0.founding
    }

    fn roots(&self) -> Roots {
        self.0.directory().roots()
    }

    fn roster(&self) -> Result<Roster> {
        Ok(self.1.clone())
    }

    fn check_group(&self, group: u64) -> Result<()> {
        ensure!(group == self.0.founding.group);
        Ok(())
    }

    fn check_root(&self, seen: &[PublicDirectory]) -> Result<()> {
        ensure!(seen.iter().any(|it| it.root == self.0.root.public()));
        Ok(())
    }

    /// It has none on record, as in a copy from before any site was added.
    fn prefixes_beside(&self, _: &PrefixClaims) -> PrefixClaims {
        PrefixClaims::default()
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        self.0.sign(statement)
    }
}

impl<'a> Calls<'a> {
    pub(crate) fn but_for(world: &'a World, ended: BTreeSet<ServerId>) -> Self {
        Self {
            world,
            ended,
            rounds: RefCell::default(),
        }
    }

    fn running(&self) -> impl Iterator<Item = (ServerId, &Server)> {
        let trusted = (self.world.machines.iter()).filter(|(id, _)| !self.ended.contains(id));
        trusted.filter_map(|(&id, it)| Some((id, &it.running()?.server)))
    }

    /// Whichever has that address. A thief may have given it to another id.
    fn at(&self, listed: &Member) -> Option<(ServerId, &Server)> {
        let address = |id| member(id, self.world.machines[&id].site).addresses.api;
        (self.running()).find(|(id, _)| address(*id) == listed.addresses.api)
    }
}

impl Servers for Calls<'_> {
    fn any_directory(&mut self) -> Result<PublicDirectory> {
        let (_, server) = self.running().next().context("none answers")?;
        Ok((&**server.directory()).into())
    }

    fn confirmed_directory(&mut self) -> Option<(ServerId, PublicDirectory)> {
        self.running().find_map(|(_, server)| {
            let mut logs = server.logs().into_iter();
            let (_, control) = logs.find(|(id, _)| *id == directory::LogId::Control)?;
            Some((control.settled_leader()?, (&**server.directory()).into()))
        })
    }

    fn directories(&self, members: &Members) -> BTreeMap<ServerId, PublicDirectory> {
        let ask = |(&id, it)| Some((id, (&**self.at(it)?.1.directory()).into()));
        members.iter().filter_map(ask).collect()
    }

    fn replicas(&self, members: &Members) -> BTreeMap<ServerId, Result<Replicas>> {
        let earlier = self.rounds.borrow_mut().pop();
        let ask = |it| {
            let (id, server) = self.at(it).context("it is silent")?;
            let earlier = earlier.and_then(|it| it.get(&id)).cloned();
            Ok(Replicas {
                server: id,
                replicas: earlier.unwrap_or_else(|| server.replicas()),
                disk: Default::default(),
            })
        };
        members.iter().map(|(&id, it)| (id, ask(it))).collect()
    }

    fn shun(&mut self, _: Option<&Member>) {}

    fn genuine(&self, members: &Members) -> Members {
        let mut members = members.clone();
        members.retain(|id, it| self.at(it).is_some_and(|(its, _)| its == *id));
        members
    }
}

//! `root roll` and `root retire`, by the commands' own planners, from a folder that has no records but its servers.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use directory::ServerId;
use orders::{Current, rollover};
use server::Request;

use crate::{
    World,
    recoveries::{Calls, FolderCopy},
    world::root_key,
};

const TIMEOUT: Duration = Duration::from_secs(90);

impl World {
    /// Replaces the root with its successor.
    pub fn roll_root(&mut self) {
        self.run_until(TIMEOUT, |world| {
            Some(world.current_survey(&BTreeSet::new()).err()?.to_string())
        });
        let order = self.plan_roll(&BTreeSet::new());
        self.command(order.expect("the survey is current"));
    }

    /// The order of an operator who cannot reach some servers. Unless this fails, the successor signs from now on.
    pub fn plan_roll(&mut self, unreached: &BTreeSet<ServerId>) -> Result<Request> {
        let survey = self.current_survey(unreached)?;
        let mut rollovers = survey.latest().signed.rollovers.clone();
        let number = survey.latest().signed.root_number() + 1;
        (self.root, self.series) = (root_key(number), u16::from(number) << 8);
        let secret = self.curing_series();
        if let Some((_, secrets)) = &mut self.network.withheld {
            secrets.push(*secret.secret.0.expose());
        }
        rollovers.push(*secret.handshake_key());
        let records = rollover::Records {
            rollovers,
            ..Default::default()
        };
        let (signed, _) = records.sign_again(&FolderCopy(self, &self.roster()), &survey, false);
        Ok(Request::FreshRekey {
            surveyed: None,
            secret,
            signed: Box::new(signed),
            removed: BTreeSet::new(),
        })
    }

    /// Likewise, to end the root before the present one.
    pub fn plan_retirement(&mut self, unreached: &BTreeSet<ServerId>) -> Result<Request> {
        let rollovers = self
            .current_survey(unreached)?
            .latest()
            .signed
            .rollovers
            .clone();
        let signed = rollover::retirement(&FolderCopy(self, &self.roster()), &rollovers);
        Ok(Request::FreshRekey {
            surveyed: None,
            secret: self.curing_series(),
            signed: Box::new(signed.expect("the root has been replaced")),
            removed: BTreeSet::new(),
        })
    }

    fn current_survey(&self, unreached: &BTreeSet<ServerId>) -> Result<Current> {
        let (roster, mut calls) = (self.roster(), Calls::but_for(self, unreached | &self.gone));
        let mut without = self.gone.clone();
        without.extend(self.network.withheld.as_ref().map(|it| it.0));
        Current::take(&FolderCopy(self, &roster), &mut calls, &without)
    }
}

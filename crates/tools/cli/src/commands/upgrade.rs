//! `upgrade`: what is left of an upgrade, and its last step.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use api::Client;
use authority::{Authority, Paths};
use directory::{Mandate, ServerId};

use crate::{
    archiving::Risks,
    group::{Group, Target},
    mandate,
    overview::{Overview, upgrade_steps},
    survey::{self, Survey, ask_each},
    text,
    waiting::{Look, Waiting},
};

/// A server needs one frame and one sync. This is enough for one that was restarting at the time.
const RECORDED_WITHIN: Duration = Duration::from_secs(60);

/// Show what is left of an upgrade to this release, or finalise it
///
/// From a finalised 0.3.0, replace the binary on one server at a time. Until the upgrade is finalised the group keeps to
/// that release's formats, so any server can go back, and some new features are off.
///
/// From anything older, stop every server, start this release on each, and finalise. The group is idle until then.
#[derive(clap::Args)]
pub struct Upgrade {
    /// Switch the group to this release's formats, for good. This needs the root key, and an answer from every server
    // It turns on the features that need the new formats. The gain was not measured. Off by default, since it ends the
    // way back. Turn it on once every server has run this release for as long as you like. See journal/rolling-upgrades.md.
    #[arg(long, alias = "finalize")]
    finalise: bool,
    /// With --finalise: accept the archive's store though a server's key could delete its objects for good
    // As for `archive set`, which says why it is off. See journal/guarding-the-archive.md.
    #[arg(long, env = "WRENFIELD_UNPROTECTED_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    unprotected: bool,
    /// With --finalise: need no answer from these servers, which are lost. Never start an earlier release on them again
    #[arg(
        long,
        value_name = "ID,...",
        value_delimiter = ',',
        requires = "finalise"
    )]
    without: Vec<u16>,
    #[command(flatten)]
    target: Target,
}

impl Upgrade {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let upgrade = match self.finalise {
            true => {
                let lost = self.without.iter().copied().map(ServerId).collect();
                finalise(&mut Authority::open(paths.dir())?, &mut group, &lost)?
            }
            false => Overview::gather(&mut group, paths)?.upgrade,
        };
        ensure!(
            !upgrade.is_finalised() || group.latest_directory()?.mandate.is_some(),
            "the upgrade is finalised, but any admin can still move the archive or shorten retention; run \
             `wrenfield upgrade --finalise` again"
        );
        // It comes last, since the store is no safer while the upgrade waits.
        if self.finalise {
            let risks = Risks {
                unprotected: self.unprotected,
                ..Risks::default()
            };
            (risks.check_present_stores(&mut group))
                .context("the upgrade is finalised, but the archive is at risk")?;
        }
        println!("{}", describe(&upgrade));
        Ok(())
    }
}

fn finalise(
    authority: &mut Authority,
    group: &mut Group,
    lost: &BTreeSet<ServerId>,
) -> anyhow::Result<health::Upgrade> {
    let survey = Survey::take(authority, group)?;
    survey::agree_on_any_version(&survey, authority, group)?;
    let (members, listed) = (survey.members(), survey.latest().group_version);
    // Each speaks for itself, since a stolen server could say anything of the others.
    let look = |group: &Group| {
        let mut servers = ask_each(group, &members, Client::server_status);
        let ids = ask_each(group, &members, |server| Ok(server.replicas()?.server));
        servers.retain(|id, _| ids.get(id) == Some(id));
        let needed =
            (members.keys().copied()).filter(|it| servers.contains_key(it) || !lost.contains(it));
        health::Upgrade::among(needed, &servers, listed)
    };
    let before = look(group);
    // Any server can spread the signature, so there is no taking it back.
    ensure!(
        before.is_ready(),
        "nothing was changed: {}",
        describe(&before)
    );
    let finalisation = authority.sign(authority.directory().next_finalisation());
    eprintln!("finalising: from now on take no server back, even if this is interrupted");
    let unfinished =
        "the upgrade may have been finalised, so take no server back, and run this again";
    (group.finish(|server| server.finalise(&finalisation))).context(unfinished)?;
    (authority.note_finalisation(&finalisation)).context(unfinished)?;
    // Until now an admin could set these, so the root takes them as they are.
    mandate::amend(authority, group, |mandate, seen| {
        if mandate.serial == 0 && seen.mandate.is_none() {
            *mandate = Mandate::for_just(seen.archive.as_ref(), seen.retention);
            mandate::describe(mandate).inspect(|it| println!("{it}"));
        }
    })
    .context(unfinished)?;
    let after = Waiting::up_to(RECORDED_WITHIN).until_clear(|| {
        let seen = look(group);
        Ok(Look {
            obstacle: (!seen.is_complete()).then(|| describe(&seen)),
            seen,
            age_of_evidence: Duration::ZERO,
        })
    })?;
    ensure!(after.is_complete(), describe(&after));
    Ok(after)
}

fn describe(upgrade: &health::Upgrade) -> String {
    let (version, mut steps) = (upgrade.group_version, upgrade_steps(upgrade));
    let unconfirmed = [&upgrade.silent[..], &upgrade.unmarked].concat();
    if upgrade.is_finalised() && !unconfirmed.is_empty() {
        steps.push(format!(
            "It is not known to be recorded on the disk of {}. Start only this release there, which records it by itself.",
            text::servers(&unconfirmed)
        ));
    }
    let state = match upgrade.is_finalised() {
        true if steps.is_empty() => "which is this release's, and nothing is left to do",
        true => "so no server can go back to the previous release",
        // A finalisation that was interrupted may have reached only one of those.
        false if !upgrade.silent.is_empty() => {
            "as far as the servers that answer know. If `wrenfield upgrade --finalise` has been begun, take no server back"
        }
        false if version.needs_migration() => {
            "so it can still go back to the release that it came from"
        }
        false => "so any server can still run the previous release",
    };
    let steps = String::from_iter(steps.iter().map(|step| format!("\n* {step}")));
    format!("the group is on {version}, {state}{steps}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_way_back_is_promised_while_a_server_is_silent() {
        let upgrade = health::Upgrade::among(
            [ServerId(1)].into_iter(),
            &Default::default(),
            directory::GroupVersion::V3,
        );
        let said = describe(&upgrade);
        assert!(
            said.contains("take no server back") && !said.contains("can still run"),
            "{said}"
        );
    }
}

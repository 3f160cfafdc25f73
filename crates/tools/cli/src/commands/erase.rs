//! `erase`: destroys one vehicle's reports.

use anyhow::Context;
use api::{Client, Summary};
use authority::{Name, Paths};
use wire::SessionId;

use crate::{
    consent::Consent,
    group::{Group, Target, unknown_vehicle},
    text,
};

/// Erase all of one vehicle's reports, for good. It says how many, and asks first
///
/// No reader is given them once it returns. Their bytes leave the servers' disks and the archive within 30 days, and
/// `wrenfield status` shows what is outstanding. The vehicle can go on reporting: to stop that, `revoke` it first.
#[derive(clap::Args)]
pub struct Erase {
    /// The name that it was enrolled under, or its session id
    name: Name,
    /// Destroy the bytes now, and wait until they are gone. That writes the history of its shard again
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Erase {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut group, name) = (self.target.connect(paths)?, &self.name);
        let session = group.find_session(paths, name)?;
        let summary = group.ask(|server| server.summary(session))?;
        let mut sessions = vec![(session, summary.with_context(|| unknown_vehicle(name))?)];
        if session.is_named(name.as_str()) {
            sessions.extend(namesakes(&mut group, session)?);
        }
        let doomed = |(_, it): &(_, Summary)| it.reports.saturating_sub(it.erased);
        let count = sessions.iter().map(doomed).sum::<u64>();
        let reports = text::count(count, "report");
        if count > 0 {
            let ids = text::list(sessions.iter().map(|(id, _)| id));
            self.consent.ask(&format!(
                "This destroys {reports} of {name} (session {ids}), for good: all that it has saved, less any that have expired."
            ))?;
        }
        // Even if all are erased already, since the first attempt may have ended before that was safe to say.
        for (session, summary) in &sessions {
            group.finish(|server| server.erase(*session, summary.reports))?;
        }
        match count {
            0 => println!("{name} has no reports that are not erased already"),
            _ => println!("erased {reports} of {name}"),
        }
        if self.now {
            for (session, _) in &sessions {
                group.finish(|server| server.purge(*session))?;
            }
            println!(
                "their bytes are gone from the servers that hold its shards, and from the archive"
            );
            warn_of_absent_servers(&mut group)?;
        } else if count > 0 {
            println!(
                "their bytes will be gone within 30 days; to destroy them now, repeat this with --now"
            );
        }
        if sessions.iter().any(|(_, it)| !it.revoked) {
            println!(
                "its later reports are still saved; to stop that, run `wrenfield revoke {name}`"
            );
        }
        Ok(())
    }
}

/// Enrollers keep ledgers of their own, so one name can be in several shards.
fn namesakes(group: &mut Group, session: SessionId) -> anyhow::Result<Vec<(SessionId, Summary)>> {
    let (directory, mut found) = (group.ask(Client::directory)?, Vec::new());
    if directory.signed.credentials.enrollers().next().is_some() {
        let others = directory.layout.roots();
        let others = others.map(|shard| SessionId::new(shard.prefix(), session.0));
        for other in others.filter(|other| *other != session) {
            let summary = group.ask(|server| server.summary(other))?;
            found.extend(summary.filter(|it| it.reports > 0).map(|it| (other, it)));
        }
    }
    Ok(found)
}

/// A shard that has replaced such a server no longer waits for it.
fn warn_of_absent_servers(group: &mut Group) -> anyhow::Result<()> {
    let status = group.ask(Client::status)?;
    let members = status.layout.servers().map(|(id, _)| id);
    let absent = Vec::from_iter(members.filter(|id| !status.servers.contains_key(id)));
    if !absent.is_empty() {
        eprintln!(
            "not heard from: {}. A server that once held those shards has copies until it is back, or its disk is wiped",
            text::servers(&absent)
        );
    }
    Ok(())
}

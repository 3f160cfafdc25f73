//! `rekey` and `revoke`: putting an end to keys.

use anyhow::ensure;
use authority::{Authority, Name, Paths};
use wire::SessionId;

use crate::group::{Target, unknown_vehicle};

/// Move every session to a new key now, ahead of the schedule
///
/// It returns once every shard has committed the change, and until then names those it is waiting for.
/// The old key is refused within 10 seconds of that.
#[derive(clap::Args)]
pub struct Rekey {
    /// Replace every seed, after removing a stolen server. This needs the root key, and makes every
    /// vehicle handshake again
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    target: Target,
}

impl Rekey {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        if !self.fresh {
            let id = rand::random();
            group.finish(|server| server.rekey(id))?;
            println!("rekeyed: every shard is on a new key, and refuses the old one within 10 s");
            return Ok(());
        }

        let mut authority = Authority::open(paths.dir())?;
        let handshake = authority.fresh_handshake_key(group.ask(api::Client::directory)?.series)?;
        let series = handshake.series();
        group.finish(|server| server.rekey_fresh(&handshake))?;
        authority.adopt_handshake_key(*handshake.handshake_key())?;
        println!("rekeyed: every seed is new (series {series}), and vehicles are handshaking again");
        Ok(())
    }
}

/// Stop accepting a vehicle's reports, for good. Those already saved can still be read
#[derive(clap::Args)]
pub struct Revoke {
    /// The name that it was enrolled under, or its session id
    name: Name,
    /// Block this name even if the group has never heard of it. Nothing can check the spelling
    #[arg(long)]
    unregistered: bool,
    #[command(flatten)]
    target: Target,
}

impl Revoke {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut group, name) = (self.target.connect(paths)?, &self.name);
        if let Some(session) = group.look_up_vehicle(paths, name)? {
            group.finish(|server| server.revoke_unregistered(session))?;
            println!("revoked {name} (session {session}): no more of its reports will be saved");
            return Ok(());
        }
        ensure!(
            self.unregistered,
            "{}. To block the name even so, repeat this with --unregistered",
            unknown_vehicle(name)
        );
        // A name gives all of a session's id but its shard.
        for shard in group.ask(api::Client::directory)?.layout.shard_ids() {
            group.finish(|server| server.revoke_unregistered(SessionId::of_name(shard, name.as_str())))?;
        }
        println!("blocked the name {name}: the group knows no such vehicle, and will save no report of one");
        Ok(())
    }
}

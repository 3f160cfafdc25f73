//! `declare-wiped`: records an operator's word that a place which no purge can reach has no reports.

use anyhow::ensure;
use archive::Location;
use authority::Paths;
use directory::{Leftover, ServerId};

use crate::{group::Target, text};

/// Say that you have wiped a removed server's disk, a member's former one, or a store that the group has left
///
/// No erasure reaches those, so `erase --now` fails while one may have the reports, and names it. This deletes nothing,
/// and the group takes your word.
#[derive(clap::Args)]
pub struct DeclareWiped {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Place {
    /// The ids of removed servers, or of members that have changed disks
    ids: Vec<u16>,
    /// A store that the group has left
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Every store that the group left under an earlier release, if there is any
    #[arg(long)]
    earlier_stores: bool,
    /// Every data directory that a member stopped using before the group left release 0.1.0 or 0.2.0, if there is any
    #[arg(long)]
    earlier_disks: bool,
}

impl DeclareWiped {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let directory = group.latest_directory()?;
        let mut wiped =
            Vec::from_iter(self.place.earlier_stores.then_some(Leftover::EarlierStores));
        if self.place.earlier_disks {
            wiped.push(Leftover::EarlierDisks(()));
        }
        for id in self.place.ids.into_iter().map(ServerId) {
            ensure!(
                directory.layout.removed.contains(&id)
                    || directory.leftovers.contains(&Leftover::Server(id)),
                "{id} is not a removed server, and has no former disk. A member wipes its own disk, so start it, or `wrenfield remove` it first"
            );
            wiped.push(Leftover::Server(id));
        }
        if let Some(given) = self.place.store {
            let in_full = Location::from_operator(&given).map(|it| it.to_string());
            let mut names = in_full
                .into_iter()
                .chain([given.clone()])
                .map(Leftover::Store);
            let store = names.find(|it| directory.leftovers.contains(it));
            ensure!(
                store.is_some(),
                "{given} is not among the stores that are yet to be declared wiped; what remains is {}",
                match directory.leftovers.is_empty() {
                    true => "nothing".into(),
                    false => text::list(&directory.leftovers),
                }
            );
            wiped.extend(store);
        }
        for leftover in wiped {
            group.finish(|server| server.declare_wiped(&leftover))?;
            match leftover {
                Leftover::Server(id) if !directory.layout.removed.contains(&id) => {
                    println!("each former disk of server {id} now counts as wiped")
                }
                _ => println!("{leftover} now counts as wiped"),
            }
        }
        Ok(())
    }
}

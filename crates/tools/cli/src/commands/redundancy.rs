//! `redundancy`: says, or sets, how history is protected.

use authority::Paths;
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::group::Target;

const NAMES: [(&str, directory::Redundancy); 3] = [
    ("coded", directory::Redundancy::Coded),
    ("five-copies", directory::Redundancy::FiveCopies),
    ("light", directory::Redundancy::Light),
];

/// Show or set how history is protected; by default it is erasure coded
///
/// `coded` takes the room of 1.7 copies, and survives the loss of any two disks or any one site.
/// `five-copies` survives the loss of four disks. All history is converted, in the background, and
/// `status` shows how far that has got. `light` is `coded`, with reports sent to only three voters
/// while those are prompt. It saves bytes between sites, and each failure stops acks for longer.
#[derive(clap::Args)]
pub struct Redundancy {
    #[arg(value_parser = PossibleValuesParser::new(NAMES.map(|(name, _)| name)).map(named))]
    scheme: Option<directory::Redundancy>,
    #[command(flatten)]
    target: Target,
}

fn named(wanted: String) -> directory::Redundancy {
    NAMES
        .into_iter()
        .find(|(name, _)| *name == wanted)
        .expect("the parser allows no other")
        .1
}

impl Redundancy {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let scheme = match self.scheme {
            Some(scheme) => group
                .finish(|server| server.set_redundancy(scheme))
                .map(|()| scheme)?,
            None => group.current_directory()?.redundancy,
        };
        let (name, _) = NAMES
            .into_iter()
            .find(|(_, named)| *named == scheme)
            .expect("each has a name");
        println!("history is kept as: {name}");
        Ok(())
    }
}

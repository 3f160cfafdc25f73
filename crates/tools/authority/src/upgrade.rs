//! Records a finalised upgrade in the founding files.
//!
//! Servers learn of one from each other, so nothing rests on this. It makes the previous release refuse these folders by
//! name. Its servers could never join, and its commands would drop whatever they cannot read.

use directory::{Finalisation, Signed};

use crate::{Authority, Error, files, paths::FOUNDING_FILE};

impl Authority {
    pub fn note_finalisation(&mut self, finalisation: &Signed<Finalisation>) -> Result<(), Error> {
        let _lock = self.lock()?;
        self.servers.founding.finalise(finalisation);
        let paths = self.paths();
        let copies = paths.credentials_folders().map(|it| it.join(FOUNDING_FILE));
        let files = copies.chain([paths.founding_copy(), paths.founding_file()]);
        for file in files.filter(|it| it.exists()) {
            let mut founding = config::read_founding_file(&file)?;
            if founding.group == self.directory().group
                && founding.group_version() < finalisation.value.version
            {
                founding.finalise(finalisation);
                files::write_secret_json(&file, &founding)?;
            }
        }
        Ok(())
    }
}

//! `completions`: teaches a shell the commands and their flags.

use std::io::{self, Write};

use clap::CommandFactory;

/// Print a script that completes these commands in a shell
///
/// For bash, put `source <(wrenfield completions bash)` in ~/.bashrc.
#[derive(clap::Args)]
pub struct Completions {
    shell: clap_complete::Shell,
}

impl Completions {
    pub fn run(self) -> anyhow::Result<()> {
        // Not straight to the output, since the generator panics if its reader has gone.
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::Arguments::command(),
            "wrenfield",
            &mut script,
        );
        Ok(io::stdout().write_all(&script)?)
    }
}

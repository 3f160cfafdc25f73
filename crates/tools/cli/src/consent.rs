//! Asking before a command stops the group or destroys data.
//!
//! A command asks only when it finds that it would do harm. One that always asked would teach people to always agree.

use std::io::{self, IsTerminal};

use anyhow::ensure;

#[derive(Default, clap::Args)]
pub struct Consent {
    /// Go on without asking, even if this would stop the group or destroy data
    // It lets a script do what would need an answer. The gain was not measured. Off by default, since it would agree to
    // the one run that does harm. Turn it on only for a run whose question you have read. See journal/asking-first.md.
    #[arg(long, aliases = ["accept-data-loss", "delete-older"])]
    yes: bool,
}

impl Consent {
    /// Whether the next question ends the command. It is then repeated with --yes, so that question must show every harm.
    pub fn asks_only_once(&self) -> bool {
        !self.yes && !has_a_terminal()
    }

    /// Says what is about to happen, and fails unless the operator agrees. Call it before changing anything.
    pub fn ask(&self, harm: &str) -> anyhow::Result<()> {
        eprintln!("{harm}");
        if self.yes {
            return Ok(());
        }
        // What comes down a pipe was written before the question, so it is no answer to it.
        ensure!(
            has_a_terminal(),
            "nothing was changed, since there is no terminal to ask at; to agree, repeat this with --yes"
        );
        eprint!("Type yes to go on: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim().eq_ignore_ascii_case("yes"),
            "nothing was changed"
        );
        Ok(())
    }
}

fn has_a_terminal() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

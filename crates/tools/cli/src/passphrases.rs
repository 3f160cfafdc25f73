//! Where the passphrase of a root key comes from: a file, or else the terminal. Never an argument, which `ps` would show.

use std::{
    env,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, bail, ensure};
use authority::{KeyFile, Passphrase, Paths};

const FILE_VARIABLE: &str = "WRENFIELD_PASSPHRASE_FILE";

/// An [`authority::Asker`].
pub fn ask(key: &Path) -> Result<Vec<Passphrase>, String> {
    // It may be a pipe, which can be read only once.
    static IN_FILE: OnceLock<Result<Vec<Passphrase>, String>> = OnceLock::new();
    match env::var_os(FILE_VARIABLE).filter(|it| !it.is_empty()) {
        Some(file) => {
            let read = || Passphrase::all_in(file.as_ref()).map_err(|it| it.to_string());
            IN_FILE.get_or_init(read).clone()
        }
        None => prompt(&format!("Passphrase for {}: ", key.display()))
            .map(|it| vec![it])
            .map_err(|why| format!("{why}; put it in a file, and name that in {FILE_VARIABLE}")),
    }
}

fn prompt(question: &str) -> anyhow::Result<Passphrase> {
    ensure!(io::stderr().is_terminal(), "there is no terminal to ask at");
    Ok(rpassword::prompt_password(question)?.into())
}

/// The one in `file`, or else one that is typed twice.
pub fn choose(file: Option<&Path>) -> anyhow::Result<Passphrase> {
    let chosen = match file {
        Some(file) => match &Passphrase::all_in(file)?[..] {
            [only] => only.clone(),
            _ => bail!("{} must have one line, with the passphrase", file.display()),
        },
        None => {
            let first = prompt("New passphrase: ").context("give --new-passphrase-file")?;
            ensure!(
                first == prompt("Again: ")?,
                "those differ, so nothing was changed"
            );
            first
        }
    };
    Ok(chosen.checked()?)
}

/// Keep the root key or its successor under a passphrase, or change that. It needs no running group
///
/// Each command that needs the key then asks at the terminal, or tries each line of the file that
/// WRENFIELD_PASSPHRASE_FILE names.
#[derive(clap::Args)]
pub struct SetPassphrase {
    /// The key's file [default: authority/root.key in the group's directory]
    key: Option<PathBuf>,
    /// Take the new passphrase from this file, and not from the terminal
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
    /// Keep the key under no passphrase
    // It lets an earlier release read the key. Off by default, since whoever reads the file then has the key. Turn it on
    // before you go back to 0.3.0. See journal/issuers-expiry-and-passphrases.md.
    #[arg(long, conflicts_with = "new_passphrase_file")]
    remove: bool,
}

impl SetPassphrase {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let file = self.key.unwrap_or_else(|| paths.root_key());
        // This fails unless it is a key.
        authority::Authority::public_key_in(&file)?;
        ensure!(
            !file
                .with_file_name(api::credentials::CERTIFICATE_FILE)
                .exists(),
            "{} is in a credentials folder, and only a root key or its successor can have a passphrase",
            file.display()
        );
        let mut key = KeyFile::read(&file)?;
        let choose = || choose(self.new_passphrase_file.as_deref());
        key.passphrase = (!self.remove).then(choose).transpose()?;
        // Or a link would be replaced, and what it led to left as it was.
        key.write(&file.canonicalize()?)?;
        match self.remove {
            true => println!("{} now has no passphrase", file.display()),
            false => println!(
                "{} is now under that passphrase, which cannot be recovered. Earlier copies and backups are as they were",
                file.display()
            ),
        }
        Ok(())
    }
}

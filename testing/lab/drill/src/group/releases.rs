//! A group that begins on the previous release. Each server runs its binary through a link, which an upgrade replaces.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::ensure;
use authority::{Authority, Paths, Plan};
use directory::ServerId;

use super::Group;
use crate::host::Process;

pub(super) fn found_with(previous: &Path, dir: PathBuf, plan: &Plan) -> anyhow::Result<Authority> {
    let file = dir.with_extension("toml");
    fs::write(&file, toml::to_string(plan)?)?;
    let mut init = Command::new(previous);
    let done = init.arg("--dir").arg(&dir).arg("init").arg(file).output()?;
    ensure!(
        done.status.success(),
        "the previous release cannot found this group: {}",
        String::from_utf8_lossy(&done.stderr)
    );
    Ok(Authority::open(dir)?)
}

/// Returns the link.
pub(super) fn install(program: &Path, paths: &Paths, id: ServerId) -> anyhow::Result<PathBuf> {
    let link = paths.server_folder(id).join("wrenfield");
    let next = link.with_extension("next");
    symlink(program, &next)?;
    fs::rename(next, &link)?;
    Ok(link)
}

impl Group<'_> {
    /// It takes effect when the server next starts.
    pub fn install_new_release(&self, id: ServerId) -> anyhow::Result<()> {
        install(self.program, self.authority.paths(), id).map(drop)
    }

    /// An operator's command, of the new release. Its log is named for its first word.
    pub fn start_command(&self, arguments: &[&str]) -> anyhow::Result<Process> {
        let mut command = Command::new(self.program);
        let log = self.logs.join(arguments[0]).with_extension("log");
        (command.arg("--dir").arg(self.authority.paths().dir())).args(arguments);
        Process::start(self.scratch, &mut command, &log)
    }
}

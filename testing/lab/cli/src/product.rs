//! Finds the `wrenfield` binary whose servers are tested.

use std::{
    env,
    path::{self, PathBuf},
};

use anyhow::ensure;

#[derive(clap::Args)]
pub struct Product {
    /// The `wrenfield` binary to test [default: the one beside this program]
    #[arg(long, value_name = "FILE", env = "WRENFIELD")]
    wrenfield: Option<PathBuf>,
}

impl Product {
    pub fn find(self) -> anyhow::Result<PathBuf> {
        let file = match self.wrenfield {
            Some(given) => path::absolute(given)?,
            None => env::current_exe()?.with_file_name("wrenfield"),
        };
        ensure!(
            file.is_file(),
            "there is no `wrenfield` to test at {}; `cargo build --release` builds it beside this program, \
             or name another with --wrenfield",
            file.display()
        );
        Ok(file)
    }
}

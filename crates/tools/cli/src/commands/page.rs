//! `page`: the status page of a group that `up` is not running.

use std::{net::SocketAddr, thread};

use authority::Paths;

use crate::{group::Target, page};

/// Serve the status page to a browser on this machine, until Ctrl-C
///
/// It changes nothing, so a reader's credentials are enough.
#[derive(clap::Args)]
pub struct Page {
    /// A loopback address
    #[arg(long, value_name = "IP:PORT", default_value = page::ANY_PORT)]
    listen: SocketAddr,
    #[command(flatten)]
    target: Target,
}

impl Page {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let page = page::Page {
            group: self.target.connect(paths)?,
            paths: paths.clone(),
            controls: None,
        };
        println!("status page: {}", page.serve(self.listen)?);
        loop {
            thread::park();
        }
    }
}

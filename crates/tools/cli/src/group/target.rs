//! Finding a running group, from flags and from the files on this machine.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{bail, ensure};
use api::{Credentials, Identity};
use authority::Paths;
use directory::{Member, ServerId};

use super::Group;
use crate::text;

const CREDENTIALS_VARIABLE: &str = "WRENFIELD_CREDENTIALS";

/// The flags of every command that calls the API.
// They are global, so that a command which has verbs takes them on either side of the verb.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Reaching the group")]
pub struct Target {
    /// Ask only this server, by id or name [default: any that answers]
    #[arg(
        long = "server",
        value_name = "SERVER",
        conflicts_with = "api",
        global = true
    )]
    only: Option<String>,
    /// Ask these servers, rather than those that the group's directory lists
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        env = "WRENFIELD_API",
        global = true
    )]
    api: Vec<String>,
    /// A folder with root.pem, cert.pem and key.pem [default: admin/ in the group's directory]
    #[arg(long, value_name = "DIR", env = CREDENTIALS_VARIABLE, global = true)]
    credentials: Option<PathBuf>,
}

impl Target {
    pub fn credentials(&self, paths: &Paths) -> PathBuf {
        self.credentials.clone().unwrap_or_else(|| paths.admin())
    }

    /// The same servers, with the credentials in another folder.
    pub fn showing(&self, folder: PathBuf) -> Self {
        let credentials = Some(folder);
        Self {
            credentials,
            ..self.clone()
        }
    }

    /// Fails if the credentials lead to another group than the one whose files are in `paths`, since a command would
    /// then change one group and note that in the other's records. Either may be missing.
    pub fn check_is_one_group(&self, paths: &Paths) -> anyhow::Result<()> {
        let folder = self.credentials(paths);
        let (Ok(credentials), Ok(founding)) =
            (Credentials::load(&folder), paths.read_founding_file())
        else {
            return Ok(());
        };
        let is_excused = match credentials.identity() {
            Identity::Admin(_) => false,
            // They change nothing.
            Identity::Reader(_) | Identity::Scraper(_) => true,
            // After a restore they go on beside the files that they had.
            _ => credentials.holder().group == founding.group,
        };
        ensure!(
            credentials.group() == founding.group || is_excused,
            "{} was made for group {:016x}, and the credentials in {} are for group {:016x}, so nothing was changed. \
             Give --dir and --credentials of one group: after a restore, those that it wrote. If that group has no \
             directory on this machine, give an empty one, and --api",
            paths.dir().display(),
            founding.group,
            folder.display(),
            credentials.group()
        );
        Ok(())
    }

    /// For a command that changes the records in `paths` before any server has had the chance to refuse it.
    pub fn check_is_own_admin(&self, paths: &Paths) -> anyhow::Result<()> {
        let folder = self.credentials(paths);
        let credentials = Credentials::load(&folder)?;
        ensure!(
            matches!(credentials.identity(), Identity::Admin(_)),
            "the credentials in {} are those of {}, so nothing was changed. Give an admin's with --credentials",
            folder.display(),
            credentials.identity()
        );
        self.check_is_one_group(paths)
    }

    pub fn connect(&self, paths: &Paths) -> anyhow::Result<Group> {
        self.check_is_one_group(paths)?;
        let mut addresses = self.api.clone();
        if addresses.is_empty() {
            let mut members = local_members(paths)?;
            if let Some(only) = &self.only {
                let id = find_server(&members, only)?;
                members.retain(|other, _| *other == id);
            }
            addresses.extend(members.into_values().map(|member| member.addresses.api));
        }
        let group = Group::new(&Credentials::load(&self.credentials(paths))?, &addresses)?;
        // A workshop may not ask what a session has ended.
        let is_admin = matches!(group.credentials.identity(), api::Identity::Admin(_));
        Ok(Group {
            directory: self.only.is_none().then(Arc::default),
            endings: Some((paths.endings(), self.credentials(paths)))
                .filter(|(list, _)| is_admin && (list.is_named || paths.dir().is_dir())),
            ..group
        })
    }
}

/// The flags of a command that also works on a server's own machine, which has no operator's files.
#[derive(clap::Args)]
pub struct TargetOrServer {
    /// Ask as the server that has this configuration: itself first, and then the other initial voters or --api
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "only",
        help_heading = "Reaching the group"
    )]
    config: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl TargetOrServer {
    pub fn connect(&self, paths: &Paths) -> anyhow::Result<Group> {
        let Some(file) = &self.config else {
            return self.target.connect(paths);
        };
        ensure!(
            self.target.credentials == std::env::var_os(CREDENTIALS_VARIABLE).map(PathBuf::from),
            "--config asks with the server's own credentials; leave out that or --credentials"
        );
        let config = daemon::Config::load(file)?;
        let founding = daemon::read_founding_file(&config.founding_file)?;
        let initial_voters = founding.layout.servers().filter(|(id, _)| *id != config.id);
        let mut addresses = vec![own_api_address(&config).to_string()];
        addresses.extend(self.target.api.iter().cloned());
        addresses.extend(initial_voters.map(|(_, member)| member.addresses.api.clone()));
        Group::new(&Credentials::load(&config.credentials_dir)?, &addresses)
    }
}

/// Where a server's API is, from its own machine.
pub fn own_api_address(config: &daemon::Config) -> SocketAddr {
    match config.listen.api {
        SocketAddr::V4(any) if any.ip().is_unspecified() => {
            (Ipv4Addr::LOCALHOST, any.port()).into()
        }
        SocketAddr::V6(any) if any.ip().is_unspecified() => {
            (Ipv6Addr::LOCALHOST, any.port()).into()
        }
        address => address,
    }
}

/// The servers in service, as far as the files here tell: the authority's plan follows every change,
/// but where it is offline the founding file must do.
pub fn local_members(paths: &Paths) -> anyhow::Result<BTreeMap<ServerId, Member>> {
    let initial_voters = paths.read_founding_file()?.layout.members;
    Ok(paths
        .read_plan()
        .map_or(Ok(initial_voters), |plan| plan.members_in_service())?)
}

/// `wanted` is an id, or a name such as `lisbon.2`. A number is only ever an id, since a thief can change names.
pub fn find_server(members: &BTreeMap<ServerId, Member>, wanted: &str) -> anyhow::Result<ServerId> {
    let is_number = wanted.bytes().all(|it| it.is_ascii_digit());
    let found = members.iter().filter(|(id, member)| match is_number {
        true => id.to_string() == wanted,
        false => member.name == wanted,
    });
    match Vec::from_iter(found.map(|(&id, _)| id))[..] {
        [id] => Ok(id),
        [] => bail!("there is no server {wanted}; `wrenfield status` lists them"),
        ref several => bail!(
            "servers {} are all named {wanted}; give the id that is in the configuration of the one that you mean",
            text::list(several)
        ),
    }
}

pub fn router_control(paths: &Paths) -> anyhow::Result<SocketAddr> {
    if !paths.router_config().exists() {
        paths.read_founding_file()?;
        bail!("this group has no router of its own; name one with --router");
    }
    Ok(router::Config::load(&paths.router_config())?.control)
}

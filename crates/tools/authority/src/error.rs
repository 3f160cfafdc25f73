//! What an operator can get wrong, and what to do about it.

use std::{
    io,
    net::IpAddr,
    path::{Path, PathBuf},
};

use directory::{Identity, LayoutError, ServerId};
use wire::SessionId;

use crate::Name;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "this group is a rehearsal in place, or half restored; stop it, and run `wrenfield restore` on the copies of its disks"
    )]
    HalfRestored,
    #[error(
        "this group was restored as group {by}, whose vehicles would leave it for any key that is signed here. Give --dir \
         that group's folder. Only if you have abandoned that group, delete {} and repeat this", note.display()
    )]
    Replaced { by: String, note: PathBuf },
    #[error(transparent)]
    Founding(#[from] config::FoundingError),
    #[error(
        "there is no group in {0}; create one with `wrenfield up` or `wrenfield init`, \
         or point --dir or WRENFIELD_DIR at it"
    )]
    NoGroup(PathBuf),
    #[error(
        "{0} already holds a group, or the start of one; choose another directory, or delete that one"
    )]
    AlreadyFounded(PathBuf),
    #[error("{0} is missing; this command needs the root key, so run it where that folder is kept")]
    Offline(PathBuf),
    #[error("{0} is already enrolled, and a name has one session for life; choose another name")]
    NameTaken(Name),
    #[error(
        "{0} is another vehicle's session id, so commands could not tell them apart; choose another name"
    )]
    NameIsSession(Name),
    #[error(
        "{0} would have session {1}, which another vehicle has as its session or its name; choose another name"
    )]
    SessionTaken(Name, SessionId),
    #[error(
        "the public key given for {0} is of low order, so it has no private key and protects nothing; \
         have the vehicle make a new X25519 key, and check its source of randomness"
    )]
    LowOrderKey(Name),
    #[error(
        "this folder has no credentials for {0}; run `wrenfield enroll {0}` first. If it was enrolled with --csv, save the \
         `credentials` in its line of --out as a file, and give that as --credentials"
    )]
    NotEnrolled(Name),
    #[error(
        "this root can begin no more series; hand over to its successor with `wrenfield root roll`"
    )]
    NoSeriesLeft,
    #[error(
        "this root has used up its serials for lists of addresses; `wrenfield root roll` begins them again"
    )]
    NoSerialLeft,
    #[error(
        "{0} is not the key of the root in force; if a `wrenfield root roll` was interrupted, run it again"
    )]
    NotTheRoot(PathBuf),
    #[error(
        "the group's root was replaced after this copy of {0} was made; first run `wrenfield root roll` on it, as was done then"
    )]
    RootWasReplaced(PathBuf),
    #[error(
        "the root has been replaced here, but the group has yet to follow; run `wrenfield root roll` again first"
    )]
    RollUnfinished,
    #[error(
        "this roll has been made already, from another copy of this folder, and named a successor. Nothing was changed. \
         Use that copy, or give the root-{0}.key that was then put aside as --next"
    )]
    RolledElsewhere(usize),
    #[error(
        "{file} is not the successor that this group named; find the root-{wanted}.key that was put aside"
    )]
    NotTheSuccessor { file: PathBuf, wanted: usize },
    #[error("{0} is or has been a root of this group; give --next a file that does not exist yet")]
    UsedAsRoot(PathBuf),
    #[error(
        "{0} exists already; if an earlier `root roll` of yours made it, give it as --next, and otherwise delete it"
    )]
    SuccessorExists(PathBuf),
    #[error("the last rollover is unfinished; end it with `wrenfield root retire` first")]
    NotRetired,
    #[error(
        "the root has as many records of credentials as a new root could sign again, so nothing was issued. Give a name \
         that is on record a new key with --replace, or have an issuer give this one, which takes no record"
    )]
    TooManyCredentials,
    #[error(
        "the plan here gives no port for vehicles, so nothing was signed; add a server with the root key, and repeat this"
    )]
    NoVehiclePort,
    #[error("this group has had all of its roots")]
    NoRootsLeft,
    #[error(
        "the group's root is not the one that issued {0}; after a rollover, issue a new enroller or \
         workshop with `wrenfield credential issue`"
    )]
    OtherRoot(PathBuf),
    #[error(
        "{0} has been issued before, and a delegate's name is never used twice; choose another"
    )]
    DelegateExists(Identity),
    #[error("{0} cannot issue that: {1}")]
    Overreach(Identity, api::Overreach),
    #[error("{0} is under a passphrase, and {1}")]
    Locked(PathBuf, String),
    #[error("a passphrase needs at least {0} characters; six random words make a good one")]
    ShortPassphrase(usize),
    #[error(
        "those credentials are for {0}, and this needs {1}'s; `wrenfield credential issue` makes them"
    )]
    WrongRole(Identity, &'static str),
    #[error(
        "the records here and the group disagree: {0}. If an `add` from here was interrupted, and another has taken its \
         number, run `wrenfield add --reconcile`. If the group's side is none of yours, a thief has written it: run \
         `wrenfield recover`"
    )]
    Conflict(String),
    #[error(
        "{folder} was made for group {ours:016x}, and this is group {theirs:016x}; after a restore, use the directory \
         that it wrote, and issue a new provisioner there with `wrenfield credential issue`"
    )]
    OtherGroup {
        folder: PathBuf,
        ours: u64,
        theirs: u64,
    },
    #[error(transparent)]
    Credentials(#[from] api::CredentialsError),
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error("cannot {action} {file}: {cause}")]
    Io {
        action: &'static str,
        file: PathBuf,
        cause: io::Error,
    },
    #[error("{file} is not valid: {problem}")]
    Invalid { file: PathBuf, problem: String },
    #[error("cannot make a certificate: {0}")]
    Certificate(rcgen::Error),
}

impl Error {
    pub(crate) fn io(action: &'static str, file: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io {
            action,
            file: file.into(),
            cause,
        }
    }

    pub(crate) fn invalid(file: &Path, problem: impl ToString) -> Self {
        Self::Invalid {
            file: file.into(),
            problem: problem.to_string().trim_end().into(),
        }
    }
}

impl From<rcgen::Error> for Error {
    fn from(cause: rcgen::Error) -> Self {
        Self::Certificate(cause)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("two sites are named {0:?}; rename one")]
    RepeatedSite(String),
    #[error("site {0:?} has a location that is not a number; give two finite ones")]
    Nowhere(String),
    #[error(
        "there is no site named {0:?}; check the spelling, or describe the site and its location"
    )]
    UnknownSite(String),
    #[error(
        "others cannot reach server {0} at {1}; listen on one address and port, or say what to `advertise`"
    )]
    Unreachable(ServerId, String),
    #[error(
        "server {0} was added away from this folder, so the plan does not say where it listens. Nothing was changed. \
         Copy {1}, fill in that server's `listen` and any other settings from its server.toml, and give the copy as --plan"
    )]
    AddedElsewhere(ServerId, PathBuf),
    #[error("servers {0} and {1} would both be at {2}; give each its own address")]
    SharedAddress(ServerId, ServerId, String),
    #[error(
        "the router cannot reach server {0} at {1}; give it one IP address and port for vehicles"
    )]
    Unroutable(String, String),
    #[error(
        "servers would not know the router by {0}; list its real addresses in `router.also_from`"
    )]
    AnonymousRouter(IpAddr),
    #[error(
        "a group has a `router` or `anycast` addresses, and not both; `router` means `wrenfield router`, and a BGP router is a `neighbor`"
    )]
    RouterAndAnycast,
    #[error("the further address {0} {1}")]
    Further(String, String),
    #[error("vehicles can be given at most {max} addresses, home included, and the plan has {0}", max = wire::MAX_ADDRESSES)]
    TooManyAddresses(usize),
    #[error("server {0}, in site {1}, {2}")]
    Routing(ServerId, String, String),
    #[error("the group has a server whose API is at {0}, and the file does not; list it too")]
    LeftOut(String),
    #[error(
        "the group has no server whose API is at {0}; leave it out of the file, or `wrenfield add` it first"
    )]
    NotInGroup(String),
    #[error("the rekey period is out of range; make it a second or more")]
    BadRekeyPeriod,
    #[error("a group has at most {} servers and as many sites", u16::MAX)]
    TooLarge,
}

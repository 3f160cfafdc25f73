//! Keeps the readers of release 0.1.0 working. Their client refuses a directory that has any later role, limit or zone.
//! Those of 0.2.0 and 0.3.0 likewise refuse a cursor of the feed of commands that names its history.

use api::{Identity, PublicDirectory};
use axum::http::{HeaderMap, header::USER_AGENT};
use directory::GroupVersion;

/// An admin may sign what it reads, so it is given everything, whatever its release.
pub fn may_be_one(identity: &Identity, headers: &HeaderMap) -> bool {
    matches!(identity, Identity::Reader(_)) && may_be_an_old_client(headers)
}

/// Ours always sends a timeout, and never names itself. It names a version in a call whose answer has changed since.
pub fn may_be_an_old_client(headers: &HeaderMap) -> bool {
    headers.contains_key(api::TIMEOUT_HEADER)
        && !headers.contains_key(api::VERSION_HEADER)
        && !headers.contains_key(USER_AGENT)
}

/// No read of reports needs what this leaves out.
pub fn simplify(directory: &mut PublicDirectory) {
    let mut records = Vec::from(std::mem::take(&mut directory.signed.credentials));
    records.retain(|it| GroupVersion::needed_by(it) == GroupVersion::V1);
    directory.signed.credentials = records.into();
    for site in directory.layout.sites.values_mut() {
        site.zone = None;
    }
}

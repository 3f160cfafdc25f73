//! The offline root key: it founds a group, and certifies its servers, operators and vehicles.
//!
//! Everything here works on files alone, in the tree that [`Paths`] describes. Telling a running
//! group about a new server or handshake key is the API's job.

mod atomic_file;
mod authority;
mod batch;
mod bgp;
mod bootstrap;
mod catch_up;
mod certifier;
mod credentials;
mod cure;
mod delegate;
mod endings;
mod enroller;
mod error;
mod files;
mod folder;
mod further;
mod issuer;
mod key_file;
mod ledger;
mod lineage;
mod moves;
mod new_key;
mod paths;
mod plan;
mod prefixes;
mod provisioner;
mod published;
mod restore;
mod rollover;
mod root;
mod routing;
mod server_list;
mod site_addresses;
mod upgrade;

pub use api::{BadName, Name};
pub use atomic_file::{AtomicFile, regular_file_at};
pub use authority::Authority;
pub use batch::{Applicant, Batch, Enrolled, FleetKeys};
pub use bgp::Bgp;
pub use bootstrap::Bootstrap;
pub use credentials::read_credential_list;
pub use delegate::Delegate;
pub use endings::EndingList;
pub use enroller::Enroller;
pub use error::{Error, PlanError};
pub use further::{Further, FurtherAddress};
pub use issuer::Issuer;
pub use key_file::{Asker, KeyFile, Passphrase, ask_for_passphrases_with};
pub use ledger::{read_every_key, read_key_replacements, read_ledger, read_provisional_keys};
pub use moves::UnnotedMoves;
pub use new_key::{NewKey, PendingKey};
pub use paths::Paths;
pub use plan::{Plan, RouterPlan, ServerPlan, routed};
pub use prefixes::LostPrefix;
pub use provisioner::Provisioner;
pub use published::ADDRESSES_FILE;
pub use restore::{Draft, OldAuthority, OldGroup};
pub use routing::BIRD_FILE;

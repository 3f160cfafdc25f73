//! Surveys a group, decides whom to believe, and plans the root key's orders.
//!
//! The root key is kept offline, and the group changes without it. So its [`Folder`] may be out of date, and any
//! directory may be a thief's. A command that has both keeps to these rules:
//!
//! - Nothing is removed or given up because the folder lacks it, or because a server is silent.
//! - Whatever either side has ended stays ended, unless the operator names it.
//! - Where the two conflict, the command stops before it changes anything, and says how to go on.
//!
//! Nothing here touches a socket, a disk or a clock, so the simulation runs it too.

pub mod belief;
mod current;
mod histories;
pub mod recovery;
mod roll_call;
pub mod rollover;
mod sources;
mod survey;
pub mod text;
mod wishes;

pub use anyhow::Result;
pub use current::{Current, Unheard};
pub use roll_call::RollCall;
pub use sources::{Folder, Members, Roster, Servers};
pub use survey::{Survey, Verified};

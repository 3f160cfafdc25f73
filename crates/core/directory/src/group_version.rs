//! One number for every format that a group's servers store or send to each other.
//!
//! Postcard is positional, so a reader must be told which fields to expect. Each container, such as a frame or a file,
//! therefore begins with a number that stands for a [`GroupVersion`], and what it holds is encoded in that version's
//! [scope](GroupVersion::scope). Serde passes no context down to a field, so the scope is a thread-local, which only
//! adapters such as [`since_v2`](crate::since_v2) read. "Change a format" in CONTRIBUTING.md has the recipe.

use std::{cell::Cell, fmt};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum GroupVersion {
    /// The formats of release 0.1.0.
    #[default]
    V1 = 1,
    /// Those of release 0.2.0.
    V2 = 2,
    /// Those of release 0.3.0.
    V3 = 3,
    /// Those of release 0.4.0.
    V4 = 4,
    /// A second layout of version 4, for fields that were added once the first had been stored. Only containers name it:
    /// a group on version 4 may write either, and no group is ever on this.
    V4_1 = 5,
    V5 = 6,
}

/// The numbers by which one kind of container names each group version, in order.
/// What names a group's version, and not a layout, gives `V4_1` the number of `V4`.
#[derive(Clone, Copy)]
pub struct FormatNumbers<N>(pub [N; 6]);

#[derive(Clone, Copy)]
struct Scope {
    version: GroupVersion,
    /// The earliest version that has room for all that has been encoded so far.
    needed: GroupVersion,
    is_dry_run: bool,
}

/// Puts back the scope that another has replaced, even after a panic.
struct Outer(Option<Scope>);

impl Drop for Outer {
    fn drop(&mut self) {
        SCOPE.set(self.0);
    }
}

thread_local! {
    static SCOPE: Cell<Option<Scope>> = const { Cell::new(None) };
    static LATEST_ALLOWED: Cell<GroupVersion> = const { Cell::new(GroupVersion::CURRENT) };
}

impl GroupVersion {
    /// A new group starts on it. One that an earlier release made stays on its own until its upgrade is finalised.
    pub const CURRENT: Self = Self::V5;

    /// The earliest on which a group runs. The servers of an earlier one wait until it is finalised.
    pub const EARLIEST_LIVE: Self = Self::V3;

    /// Whether a group on this version must be finalised before it can run.
    pub fn needs_migration(self) -> bool {
        self < Self::EARLIEST_LIVE
    }

    /// The latest that a server can run, by the release that its status names.
    pub fn latest_known_to(release: &str) -> Self {
        match release {
            "0.1.0" => Self::V1,
            "0.2.0" => Self::V2,
            "0.3.0" => Self::V3,
            "0.4.0" => Self::V4,
            _ => Self::V5,
        }
    }

    /// Runs a decoder or an encoder in this version's formats.
    ///
    /// # Panics
    /// If it encodes a value for which those have no room.
    pub fn scope<R>(self, code: impl FnOnce() -> R) -> R {
        self.try_scope(code)
            .unwrap_or_else(|needed| panic!("a value of {needed} was encoded in {self}"))
    }

    /// Runs an encoder. If its output lacks part of the value, the error is the version in which to run it again.
    pub fn try_scope<R>(self, encode: impl FnOnce() -> R) -> Result<R, Self> {
        self.enter(false, encode)
    }

    /// The version that a group must be on before it sends or stores `value`.
    pub fn needed_by(value: &impl Serialize) -> Self {
        Self::layout_for(value).gate()
    }

    /// The version that a group must be on before it writes this layout.
    pub fn gate(self) -> Self {
        match self {
            Self::V4_1 => Self::V4,
            other => other,
        }
    }

    /// The earliest layout that has room for `value`.
    pub fn layout_for(value: &impl Serialize) -> Self {
        let measure = || postcard::experimental::serialized_size(value);
        // A field that one version leaves out may hold what needs a later one still.
        let mut version = Self::V1;
        while let Err(needed) = version.enter(true, measure) {
            version = needed;
        }
        version
    }

    /// Encodes `value` in the earliest version that has room for it. So a value that an earlier release signed, tagged
    /// or hashed is encoded again as the same bytes.
    pub fn encode(value: &impl Serialize) -> (Self, Vec<u8>) {
        let version = Self::layout_for(value);
        let bytes = version.scope(|| postcard::to_stdvec(value));
        (version, bytes.expect("our types all encode"))
    }

    /// Whether [`Self::layout_for`] is running. A serializer that compresses can then skip its work.
    pub fn is_dry_run() -> bool {
        SCOPE.get().is_some_and(|scope| scope.is_dry_run)
    }

    /// For the simulation, whose coroutines share a thread, and may wait for a disk in the middle of encoding.
    pub fn outside_any_scope(wait: impl FnOnce()) {
        let _outer = Outer(SCOPE.take());
        wait();
    }

    /// For the simulation. Whatever slips past a gate then panics where it is encoded.
    pub fn forbid_later_on_this_thread(self) {
        LATEST_ALLOWED.set(self);
    }

    fn enter<R>(self, is_dry_run: bool, code: impl FnOnce() -> R) -> Result<R, Self> {
        assert!(
            self.gate() <= LATEST_ALLOWED.get(),
            "a value of {self} was sent or stored before the upgrade was finalised"
        );
        let _outer = Outer(SCOPE.replace(Some(Scope {
            version: self,
            needed: self,
            is_dry_run,
        })));
        let result = code();
        match SCOPE.get() {
            Some(Scope { needed, .. }) if needed > self => Err(needed),
            _ => Ok(result),
        }
    }

    pub(crate) fn in_scope() -> Option<Self> {
        SCOPE.get().map(|scope| scope.version)
    }

    /// Notes that the value being encoded needs this version.
    pub(crate) fn require(self) {
        let scope = SCOPE.get().unwrap_or_else(|| {
            panic!("a value of {self} is in a container that has no version; see CONTRIBUTING.md")
        });
        let needed = scope.needed.max(self);
        SCOPE.set(Some(Scope { needed, ..scope }));
    }
}

impl<N: Copy + PartialEq> FormatNumbers<N> {
    pub const fn of(self, version: GroupVersion) -> N {
        self.0[version as usize - 1]
    }

    /// `None` for a number that this release does not know.
    pub fn version_of(self, number: N) -> Option<GroupVersion> {
        use GroupVersion::{V1, V2, V3, V4, V4_1, V5};
        [V1, V2, V3, V4, V4_1, V5]
            .into_iter()
            .find(|&version| self.of(version) == number)
    }
}

impl From<GroupVersion> for u8 {
    fn from(version: GroupVersion) -> Self {
        FormatNumbers([1, 2, 3, 4, 41, 5]).of(version)
    }
}

impl TryFrom<u8> for GroupVersion {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        (FormatNumbers([1, 2, 3, 4, 4, 5]).version_of(number))
            .ok_or_else(|| format!("this wrenfield does not know group version {number}"))
    }
}

impl fmt::Display for GroupVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "group version {}", u8::from(self.gate()))
    }
}

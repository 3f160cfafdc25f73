//! Why bytes cannot be parsed.

use crate::VERSION;

/// How a datagram breaks the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Malformed {
    /// It ends before its last field.
    #[error("it is too short for its kind")]
    Truncated,
    /// It has bytes after its last field, or exceeds [`MAX_DATAGRAM_BYTES`](crate::MAX_DATAGRAM_BYTES).
    #[error("it is too long for its kind")]
    Oversized,
    /// Its first byte names a version other than [`VERSION`].
    #[error("it is not of protocol version {VERSION}")]
    UnknownVersion,
    /// Its first byte names no [`Kind`](crate::Kind).
    #[error("it is of no known kind")]
    UnknownKind,
    /// A field holds a value with no meaning in this version.
    #[error("it has an outcome or a value that this version does not define")]
    UnknownField,
    /// Its reports break the limits on their length or number, or overrun it.
    #[error("its reports are too long, too many or badly framed")]
    BadReports,
}

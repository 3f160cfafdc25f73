//! What can go wrong with a store, sorted by what mends it.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Down, slow or out of reach. It may pass by itself.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    #[error("the store refuses this server's credentials; check its archive.env ({0})")]
    Denied(String),
    #[error(
        "it has no credentials for the store; put AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in archive.env beside \
         its other credentials, or in its environment, or give its machine a role"
    )]
    NoCredentials,
    #[error("the store has no object {0}")]
    Missing(String),
    /// A mistake in the URL or in the credentials file.
    #[error("{0}")]
    Invalid(String),
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        // The library's own message is the same for every failure to connect, and the cause is at the end.
        let causes =
            std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let cause = causes.last().map(ToString::to_string).unwrap_or_default();
        // A response's body may be a whole page.
        let cause = String::from_iter(
            cause
                .split_whitespace()
                .collect::<Vec<_>>()
                .join(" ")
                .chars()
                .take(200),
        );
        match error {
            NotFound { path, .. } => Self::Missing(path),
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Denied(cause),
            // The object ends before the range begins, so what was wanted of it is missing.
            _ if cause.contains("416 Range Not Satisfiable")
                || cause.starts_with("Wanted range")
                || cause.contains("Upload not found") =>
            {
                Self::Missing(cause)
            }
            // The library sorts the answers to most requests, but not those to a listing.
            _ if cause.contains("403 Forbidden") => Self::Denied(cause),
            _ => Self::Unavailable(cause),
        }
    }
}

//! Makes text safe in HTML and SVG.

use std::fmt::{self, Display, Formatter};

/// Text that a workload's author or a server chose.
pub(super) struct Escaped<'a>(pub(super) &'a str);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;"))
    }
}

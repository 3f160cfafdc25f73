//! How large an operator's calls may be. Servers size their routes by these, and commands check an order before they
//! change the root's folder for it.

use serde::Serialize;

/// For a call that carries the root's statements, a layout, or something of every shard. A test builds each for the
/// largest directory that is valid. It must fit an admin's share of a server's memory, which is 64 MiB.
pub const MAX_ORDER_BYTES: usize = 48 << 20;

/// The root's folder records no further name beyond this, which is some 20,000. A new root's order has each twice.
pub const MAX_CREDENTIAL_LIST_BYTES: usize = 8 << 20;

/// For one call that publishes credentials. Any key may make that, so it stays small, and a client makes several.
pub const MAX_PUBLISHED_BYTES: usize = 1 << 20;

/// The length of the body that would carry `value`.
pub fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("it has a JSON form").len()
}

/// Divides `items`, in order, among JSON arrays of at most `max_bytes`. There is always one.
pub(crate) fn divide<T: Serialize>(items: Vec<T>, max_bytes: usize) -> Vec<Vec<T>> {
    let (mut full, mut part, mut bytes) = (Vec::new(), Vec::new(), 1);
    for item in items {
        let more = json_bytes(&item) + 1;
        if bytes + more > max_bytes && !part.is_empty() {
            full.push(std::mem::take(&mut part));
            bytes = 1;
        }
        bytes += more;
        part.push(item);
    }
    full.push(part);
    full
}

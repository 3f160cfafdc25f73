//! A *deletion vector*: the rows of a file that readers must leave out, since the file cannot be changed.

use std::ops::Range;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// Begins the format that the protocol calls portable.
const MAGIC: u32 = 1_681_511_377;
const INLINE: &str = "i";
const IN_A_FILE: &str = "u";
/// Z85 takes four bytes at a time.
const Z85_CHUNK: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeletionVector {
    pub storage_type: String,
    pub path_or_inline_dv: String,
    pub size_in_bytes: u64,
    pub cardinality: u64,
}

impl DeletionVector {
    /// It lies in the log itself, so no file has to be kept for it. A run of rows takes five characters.
    pub fn of(rows: impl IntoIterator<Item = Range<u64>>) -> Option<Self> {
        let mut bitmap = RoaringTreemap::new();
        rows.into_iter().for_each(|it| _ = bitmap.insert_range(it));
        bitmap.optimize();
        let mut bytes = Vec::from(MAGIC.to_le_bytes());
        (bitmap.serialize_into(&mut bytes)).expect("a Vec takes any length");
        let size_in_bytes = bytes.len() as u64;
        bytes.resize(bytes.len().next_multiple_of(Z85_CHUNK), 0);
        (!bitmap.is_empty()).then(|| Self {
            storage_type: INLINE.into(),
            path_or_inline_dv: z85::encode(bytes),
            size_in_bytes,
            cardinality: bitmap.len(),
        })
    }

    /// For a file whose rows cannot be told apart. It is in a file that never exists, so a query that needs those rows
    /// fails, and gives neither too many nor too few.
    pub fn unknown() -> Self {
        Self {
            storage_type: IN_A_FILE.into(),
            path_or_inline_dv: z85::encode([0; 16]),
            size_in_bytes: 1,
            cardinality: 1,
        }
    }
}

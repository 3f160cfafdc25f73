//! A Delta *checkpoint*: all the actions that make up one version, as Parquet. It stands in for the log before it.
//!
//! It records no removals. Those are kept only for `VACUUM`, which must never run here.

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, Row},
};

use super::{
    Definition, DeletionVector, File, Tags,
    actions::{Metadata, Protocol},
};
use crate::rows;

const SCHEMA: &str = "message checkpoint {
    optional group protocol {
        required int32 minReaderVersion;
        required int32 minWriterVersion;
        READER_FEATURES
        required group writerFeatures (LIST) { repeated group list { required binary element (STRING); } }
    }
    optional group metaData {
        required binary id (STRING);
        required group format {
            required binary provider (STRING);
            required group options (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
        }
        required binary schemaString (STRING);
        required group partitionColumns (LIST) { repeated group list { required binary element (STRING); } }
        required group configuration (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
    }
    optional group add {
        required binary path (STRING);
        required group partitionValues (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
        required int64 size;
        required int64 modificationTime;
        required boolean dataChange;
        optional binary stats (STRING);
        required group tags (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
        optional group deletionVector {
            required binary storageType (STRING);
            required binary pathOrInlineDv (STRING);
            required int32 sizeInBytes;
            required int64 cardinality;
        }
    }
}";
/// A table that needs none must not have even an empty list.
const READER_FEATURES: &str = "required group readerFeatures (LIST) { repeated group list { required binary element (STRING); } }";

pub fn encode<'a>(
    definition: &Definition,
    files: impl Iterator<Item = &'a File>,
) -> Result<Vec<u8>> {
    let actions = definition.actions().into_iter();
    let features = definition.has_deletion_vectors.then_some(READER_FEATURES);
    let schema = SCHEMA.replace("READER_FEATURES", features.unwrap_or_default());
    rows::to_parquet(&schema, actions.chain(files.map(|it| it.action(true))))
}

pub fn decode(bytes: Bytes) -> Result<(Protocol, Metadata, Vec<File>)> {
    let (mut protocol, mut files) = (Protocol::default(), Vec::new());
    let mut metadata = Metadata::default();
    for row in SerializedFileReader::new(bytes)?.get_row_iter(None)? {
        let row = row?;
        if let Some(Field::Group(add)) = field(&row, "add") {
            files.push(file_in(add).context("one of its files lacks a field")?);
        } else if let Some(Field::Group(action)) = field(&row, "protocol")
            && let Some(Field::ListInternal(features)) = field(action, "writerFeatures")
        {
            protocol.writer_features = features.elements().iter().filter_map(text_in).collect();
        } else if let Some(Field::Group(action)) = field(&row, "metaData") {
            metadata.schema_string = text(action, "schemaString").unwrap_or_default();
        }
    }
    Ok((protocol, metadata, files))
}

fn text_in(field: &Field) -> Option<String> {
    match field {
        Field::Str(text) => Some(text.clone()),
        _ => None,
    }
}

fn text(row: &Row, name: &str) -> Option<String> {
    text_in(field(row, name)?)
}

fn number(row: &Row, name: &str) -> Option<u64> {
    match field(row, name)? {
        Field::Int(number) => u64::try_from(*number).ok(),
        Field::Long(number) => u64::try_from(*number).ok(),
        _ => None,
    }
}

fn file_in(add: &Row) -> Option<File> {
    let deletion_vector = match field(add, "deletionVector") {
        Some(Field::Group(vector)) => Some(DeletionVector {
            storage_type: text(vector, "storageType")?,
            path_or_inline_dv: text(vector, "pathOrInlineDv")?,
            size_in_bytes: number(vector, "sizeInBytes")?,
            cardinality: number(vector, "cardinality")?,
        }),
        _ => None,
    };
    // There is only one kind of tag.
    let erasures = match field(add, "tags") {
        Some(Field::MapInternal(tags)) => tags.entries().first().and_then(|it| text_in(&it.1)),
        _ => None,
    };
    Some(File {
        path: text(add, "path")?,
        size: number(add, "size")?,
        modification_time: number(add, "modificationTime")?,
        stats: text(add, "stats"),
        deletion_vector,
        tags: Tags { erasures },
    })
}

fn field<'a>(row: &'a Row, name: &str) -> Option<&'a Field> {
    let mut fields = row.get_column_iter();
    Some(fields.find(|(other, _)| *other == name)?.1)
}

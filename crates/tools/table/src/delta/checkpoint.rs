//! A Delta *checkpoint*: all the actions that make up one version, as Parquet. It stands in for the log before it.
//!
//! It records no removals. Those are kept only for `VACUUM`, which must never run here.

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, Row},
};

use super::{Definition, File, actions::Protocol};
use crate::rows;

const SCHEMA: &str = "message checkpoint {
    optional group protocol {
        required int32 minReaderVersion;
        required int32 minWriterVersion;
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
    }
}";

pub fn encode<'a>(
    definition: &Definition,
    files: impl Iterator<Item = &'a File>,
) -> Result<Vec<u8>> {
    let actions = definition.actions().into_iter();
    rows::to_parquet(SCHEMA, actions.chain(files.map(File::action)))
}

pub fn decode(bytes: Bytes) -> Result<(Protocol, Vec<File>)> {
    let (mut protocol, mut files) = (Protocol::default(), Vec::new());
    for row in SerializedFileReader::new(bytes)?.get_row_iter(None)? {
        let row = row?;
        if let Some(Field::Group(add)) = field(&row, "add") {
            files.push(file_in(add).context("one of its files lacks a field")?);
        } else if let Some(Field::Group(action)) = field(&row, "protocol")
            && let Some(Field::ListInternal(features)) = field(action, "writerFeatures")
        {
            protocol.writer_features = features.elements().iter().filter_map(text_in).collect();
        }
    }
    Ok((protocol, files))
}

fn text_in(field: &Field) -> Option<String> {
    match field {
        Field::Str(text) => Some(text.clone()),
        _ => None,
    }
}

fn file_in(add: &Row) -> Option<File> {
    let text = |name| text_in(field(add, name)?);
    let number = |name| match field(add, name)? {
        Field::Long(number) => u64::try_from(*number).ok(),
        _ => None,
    };
    Some(File {
        path: text("path")?,
        size: number("size")?,
        modification_time: number("modificationTime")?,
        stats: text("stats"),
    })
}

fn field<'a>(row: &'a Row, name: &str) -> Option<&'a Field> {
    let mut fields = row.get_column_iter();
    Some(fields.find(|(other, _)| *other == name)?.1)
}

//! Writes JSON objects as the rows of a Parquet file.

use anyhow::Result;
use parquet::{
    basic::Compression,
    column::writer::ColumnWriter,
    data_type::ByteArray,
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::{parser::parse_message_type, types::ColumnDescriptor},
};
use serde_json::Value;

/// This many are held in memory, as JSON.
const ROW_GROUP_ROWS: usize = 16 << 10;

/// Only the fields at the top of `schema`, its leaves, and groups of required leaves may be optional.
/// No list or map may be within another.
pub fn to_parquet(schema: &str, rows: impl Iterator<Item = Value>) -> Result<Vec<u8>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false);
    let (schema, properties) = (parse_message_type(schema)?, properties.build());
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), properties.into())?;
    let (columns, mut rows) = (file.schema_descr().columns().to_vec(), rows.peekable());
    while rows.peek().is_some() {
        let rows = Vec::from_iter(rows.by_ref().take(ROW_GROUP_ROWS));
        let mut row_group = file.next_row_group()?;
        for column in &columns {
            let mut writer = row_group.next_column()?.expect("they are the schema's");
            write_column(writer.untyped(), column, &rows)?;
            writer.close()?;
        }
        row_group.close()?;
    }
    Ok(file.into_inner()?)
}

fn write_column(
    writer: &mut ColumnWriter,
    column: &ColumnDescriptor,
    rows: &[Value],
) -> Result<()> {
    let (path, mut values) = (column.path().parts(), Vec::new());
    let (mut levels, mut repetitions) = (Vec::new(), Vec::new());
    for row in rows {
        let before = values.len();
        add_values_at(path, row, &mut values);
        let count = values.len() - before;
        let level = match count {
            1.. => column.max_def_level(),
            0 if row[&path[0]].is_null() => 0,
            // An empty list or map, or a leaf or a group that is null.
            0 => column.max_def_level() - 1,
        };
        for nth in 0..count.max(1) {
            levels.push(level);
            repetitions.push(i16::from(nth > 0));
        }
    }
    let (levels, repetitions) = (Some(&levels[..]), Some(&repetitions[..]));
    let text = |value: &Value| Some(ByteArray::from(value.as_str()?));
    let int = |value: &Value| value.as_i64()?.try_into().ok();
    match writer {
        ColumnWriter::BoolColumnWriter(it) => {
            it.write_batch(&all(&values, Value::as_bool), levels, repetitions)
        }
        ColumnWriter::Int32ColumnWriter(it) => {
            it.write_batch(&all(&values, int), levels, repetitions)
        }
        ColumnWriter::Int64ColumnWriter(it) => {
            it.write_batch(&all(&values, Value::as_i64), levels, repetitions)
        }
        ColumnWriter::ByteArrayColumnWriter(it) => {
            it.write_batch(&all(&values, text), levels, repetitions)
        }
        _ => unreachable!("no schema has another type"),
    }?;
    Ok(())
}

fn all<T>(values: &[Value], convert: impl Fn(&Value) -> Option<T>) -> Vec<T> {
    let convert = |value| convert(value).expect("a row fits its schema");
    values.iter().map(convert).collect()
}

/// Parquet names the levels of a list `list.element`, and those of a map `key_value.key` and `key_value.value`.
fn add_values_at(path: &[String], within: &Value, values: &mut Vec<Value>) {
    match (path, within) {
        (_, Value::Null) => {}
        ([], value) => values.push(value.clone()),
        ([_, _], Value::Array(list)) => values.extend_from_slice(list),
        ([level, side], Value::Object(map)) if level == "key_value" => match side.as_str() {
            "key" => values.extend(map.keys().map(|key| key.as_str().into())),
            _ => values.extend(map.values().cloned()),
        },
        ([field, rest @ ..], object) => add_values_at(rest, &object[field], values),
    }
}

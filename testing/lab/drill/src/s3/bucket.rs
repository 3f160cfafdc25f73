//! S3's calls on one bucket, carried out on files.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use axum::{
    http::{HeaderMap, Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Deserialize;

/// Servers compare their own checksums, and never look at this.
const ETAG: &str = "\"none\"";

/// The query string.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Options {
    prefix: Option<String>,
    delimiter: Option<String>,
    uploads: Option<String>,
    upload_id: Option<u64>,
    pub part_number: Option<u32>,
}

pub struct Bucket {
    pub objects: PathBuf,
    /// A folder for each multipart upload, and a file for each object that is being written.
    pub staging: PathBuf,
}

impl Bucket {
    pub fn create(folder: &Path) -> io::Result<Self> {
        let [objects, staging] = ["objects", "staging"].map(|name| folder.join(name));
        fs::create_dir_all(&objects).and(fs::create_dir_all(&staging))?;
        Ok(Self { objects, staging })
    }

    pub fn answer(
        &self,
        method: &Method,
        key: &str,
        options: &Options,
        headers: &HeaderMap,
        body: &[u8],
    ) -> io::Result<Response> {
        let object = self.path(key)?;
        let parts = options
            .upload_id
            .map(|id| self.staging.join(id.to_string()));
        let done = || [(header::ETAG, ETAG)].into_response();
        match (method, parts) {
            (&Method::GET, _) if key.is_empty() => {
                let folder = options.prefix.as_deref().unwrap_or_default();
                self.list(folder, options.delimiter.is_some())
            }
            (&Method::GET, _) => read(&object, headers),
            (&Method::HEAD, _) => Ok((
                [(header::CONTENT_LENGTH, fs::metadata(object)?.len())],
                done(),
            )
                .into_response()),
            (&Method::PUT, None) if let Some(source) = headers.get("x-amz-copy-source") => {
                let source = source.to_str().ok().and_then(|it| it.split_once('/'));
                let (_bucket, key) = source.ok_or(ErrorKind::InvalidFilename)?;
                let mut source = File::open(self.path(key)?)?;
                self.put(&object, |file| io::copy(&mut source, file).map(drop))?;
                Ok(
                    format!("<CopyObjectResult><ETag>{ETAG}</ETag></CopyObjectResult>")
                        .into_response(),
                )
            }
            (&Method::PUT, None) => self
                .put(&object, |file| file.write_all(body))
                .map(|()| done()),
            (&Method::DELETE, None) => fs::remove_file(object).map(|()| done()),

            (&Method::POST, None) if options.uploads.is_some() => {
                let id: u64 = rand::random();
                fs::create_dir(self.staging.join(id.to_string()))?;
                Ok(format!(
                    "<InitiateMultipartUploadResult><UploadId>{id}</UploadId></InitiateMultipartUploadResult>"
                )
                .into_response())
            }
            (&Method::PUT, Some(parts)) => fs::write(
                parts.join(options.part_number.unwrap_or(0).to_string()),
                body,
            )
            .map(|()| done()),
            (&Method::POST, Some(parts)) => {
                let append = |file: &mut File, number: usize| {
                    io::copy(&mut File::open(parts.join(number.to_string()))?, file)
                };
                let count = fs::read_dir(&parts)?.count();
                self.put(&object, |file| {
                    (1..=count).try_for_each(|number| append(file, number).map(drop))
                })?;
                fs::remove_dir_all(parts)?;
                Ok(format!(
                    "<CompleteMultipartUploadResult><ETag>{ETAG}</ETag></CompleteMultipartUploadResult>"
                )
                .into_response())
            }
            (&Method::DELETE, Some(parts)) => fs::remove_dir_all(parts).map(|()| done()),
            _ => Ok(StatusCode::NOT_IMPLEMENTED.into_response()),
        }
    }

    /// Takes only keys that need no escaping, in a URL or in XML, and that stay inside the folder.
    fn path(&self, key: &str) -> io::Result<PathBuf> {
        let is_plain = key
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte));
        let is_inside = !key.starts_with('/') && !key.contains("..");
        (is_plain && is_inside)
            .then(|| self.objects.join(key))
            .ok_or(ErrorKind::InvalidFilename.into())
    }

    fn put(
        &self,
        object: &Path,
        write: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        let draft = self
            .staging
            .join(format!("draft-{}", rand::random::<u64>()));
        write(&mut File::create(&draft)?)?;
        fs::create_dir_all(object.parent().unwrap_or(&self.objects))?;
        fs::rename(draft, object)
    }

    /// Lists the objects directly in one folder, all on one page.
    fn list(&self, folder: &str, with_folders: bool) -> io::Result<Response> {
        let mut page = String::from("<ListBucketResult>");
        for entry in fs::read_dir(self.path(folder)?)
            .into_iter()
            .flatten()
            .flatten()
        {
            if with_folders && has_an_object(&entry.path()) {
                let name = entry.file_name();
                page += &format!(
                    "<CommonPrefixes><Prefix>{folder}{}/</Prefix></CommonPrefixes>",
                    name.display()
                );
            }
            let Some(metadata) = entry.metadata().ok().filter(fs::Metadata::is_file) else {
                continue;
            };
            let (name, bytes) = (entry.file_name(), metadata.len());
            let modified = humantime::format_rfc3339_millis(metadata.modified()?);
            page += &format!(
                "<Contents><Key>{folder}{}</Key><Size>{bytes}</Size><LastModified>{modified}</LastModified></Contents>",
                name.display()
            );
        }
        Ok((page + "</ListBucketResult>").into_response())
    }
}

/// S3 has no empty folders.
fn has_an_object(folder: &Path) -> bool {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    (entries.map(|it| it.path())).any(|it| it.is_file() || has_an_object(&it))
}

fn read(object: &Path, headers: &HeaderMap) -> io::Result<Response> {
    let Some(range) = headers.get(header::RANGE) else {
        return Ok(fs::read(object)?.into_response());
    };
    let file = File::open(object)?;
    let length = file.metadata()?.len();
    let bounds = range
        .to_str()
        .ok()
        .and_then(|range| range.strip_prefix("bytes=")?.split_once('-'));
    let bounds = bounds
        .and_then(|(first, last)| Some((first.parse::<u64>().ok()?, last.parse::<u64>().ok()?)));
    let Some((first, last)) = bounds.filter(|&(first, last)| first <= last && first < length)
    else {
        return Ok(StatusCode::RANGE_NOT_SATISFIABLE.into_response());
    };
    let last = last.min(length - 1);
    let mut bytes = vec![0; (last - first + 1) as usize];
    file.read_exact_at(&mut bytes, first)?;
    let range = [(
        header::CONTENT_RANGE,
        format!("bytes {first}-{last}/{length}"),
    )];
    Ok((StatusCode::PARTIAL_CONTENT, range, bytes).into_response())
}

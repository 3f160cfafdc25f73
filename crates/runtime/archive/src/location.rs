//! Where an archive is, as a URL that means the same on every server.

use std::{env, fmt, path::PathBuf, str::FromStr};

use url::Url;

use crate::Error;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    S3 {
        bucket: String,
        prefix: String,
        endpoint: Option<String>,
        region: Option<String>,
    },
}

impl Location {
    /// Reads what an operator typed. A relative path, and the endpoint and region in the usual environment
    /// variables, mean something only on this machine, so they are spelt out.
    pub fn from_operator(text: &str) -> Result<Self, Error> {
        if !text.contains("://") {
            let folder =
                std::path::absolute(text).map_err(|error| Error::Invalid(error.to_string()))?;
            return Ok(Self::Folder(folder.components().collect()));
        }
        let first_of = |names: &[&str]| names.iter().find_map(|name| env::var(name).ok());
        let mut location = text.parse()?;
        if let Self::S3 {
            endpoint, region, ..
        } = &mut location
        {
            *endpoint = endpoint
                .take()
                .or_else(|| first_of(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]));
            *region = region
                .take()
                .or_else(|| first_of(&["AWS_REGION", "AWS_DEFAULT_REGION"]));
        }
        location.to_string().parse()
    }

    /// The host of its endpoint, if that is reached without TLS.
    pub fn plain_http_host(&self) -> Option<String> {
        let Self::S3 { endpoint, .. } = self else {
            return None;
        };
        let url = Url::parse(endpoint.as_ref()?).ok()?;
        url.host_str()
            .filter(|_| url.scheme() == "http")
            .map(String::from)
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The text is not quoted, in case it holds a password.
        let invalid = |why: &str| {
            Error::Invalid(format!(
                "{why}; an archive is a folder, or a URL like s3://BUCKET/PREFIX?endpoint=https://HOST:PORT&region=NAME"
            ))
        };
        let url = Url::parse(text).map_err(|error| invalid(&error.to_string()))?;
        if has_userinfo(&url) {
            return Err(invalid(
                "credentials go in each server's archive.env, and not in the URL",
            ));
        }
        match (url.scheme(), url.host_str()) {
            ("file", _) => {
                let folder = url
                    .to_file_path()
                    .map_err(|()| invalid("a file:// URL needs an absolute path"))?;
                Ok(Self::Folder(folder.components().collect()))
            }
            ("s3", Some(bucket)) => {
                let (mut endpoint, mut region) = (None, None);
                for (name, value) in url.query_pairs() {
                    let is_endpoint =
                        |url: Url| matches!(url.scheme(), "http" | "https") && !has_userinfo(&url);
                    match &*name {
                        "endpoint" if Url::parse(&value).is_ok_and(is_endpoint) => {
                            endpoint = Some(value.trim_end_matches('/').into())
                        }
                        "endpoint" => {
                            return Err(invalid(
                                "the endpoint must be a plain http:// or https:// address",
                            ));
                        }
                        "region" => region = Some(value.into()),
                        _ => return Err(invalid(&format!("there is no option `{name}`"))),
                    }
                }
                Ok(Self::S3 {
                    bucket: bucket.into(),
                    prefix: url.path().trim_matches('/').into(),
                    endpoint,
                    region,
                })
            }
            _ => Err(invalid("that kind of URL is not supported")),
        }
    }
}

fn has_userinfo(url: &Url) -> bool {
    !url.username().is_empty() || url.password().is_some()
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(folder) => Url::from_file_path(folder).map_err(|()| fmt::Error)?.fmt(f),
            Self::S3 {
                bucket,
                prefix,
                endpoint,
                region,
            } => {
                write!(
                    f,
                    "s3://{bucket}{}{prefix}",
                    if prefix.is_empty() { "" } else { "/" }
                )?;
                let options = [("endpoint", endpoint), ("region", region)];
                let options = options
                    .into_iter()
                    .filter_map(|(name, value)| Some((name, value.as_ref()?)));
                ['?', '&']
                    .into_iter()
                    .zip(options)
                    .try_for_each(|(mark, (name, value))| write!(f, "{mark}{name}={value}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_place_becomes_one_url() {
        let spelt = |text: &str| text.parse::<Location>().unwrap().to_string();
        assert_eq!(
            spelt("s3://lake/eu/?region=x&endpoint=http://h:1/"),
            "s3://lake/eu?endpoint=http://h:1&region=x"
        );
        assert_eq!(spelt("s3://lake/"), "s3://lake");
        assert_eq!(spelt("file:///mnt/a%20b/"), "file:///mnt/a%20b");
        assert_eq!(
            Location::from_operator("/mnt/./a b/").unwrap().to_string(),
            "file:///mnt/a%20b"
        );
    }

    #[test]
    fn a_secret_in_the_url_is_refused_and_not_repeated() {
        for text in [
            "s3://key:hunter2@lake",
            "s3://lake?secret=hunter2",
            "s3://lake?endpoint=http://k:hunter2@h",
        ] {
            assert!(
                !text
                    .parse::<Location>()
                    .unwrap_err()
                    .to_string()
                    .contains("hunter2")
            );
        }
    }
}

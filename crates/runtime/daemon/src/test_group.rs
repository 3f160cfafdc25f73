//! Real credentials for tests, from a group that is founded but never started.

use api::Credentials;
use authority::{Authority, OldAuthority, OldGroup, Paths};
use directory::ServerId;
use tempfile::TempDir;

pub struct TestGroup {
    pub paths: Paths,
    _folder: TempDir,
}

impl TestGroup {
    /// Servers 1 to 5.
    pub fn found() -> Self {
        let describe = |n| {
            format!(
                "[[site]]\nname = 's{n}'\nlocation = [{n}.0, 0.0]\n[[server]]\nsite = 's{n}'\n\
                 listen = {{ vehicles = '127.0.0.{n}:1', peers = '127.0.0.{n}:2', api = '127.0.0.{n}:3' }}\n"
            )
        };
        let plan = toml::from_str(&(1..=5).map(describe).collect::<String>()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        Self {
            paths: Authority::found(folder.path(), &plan)
                .unwrap()
                .paths()
                .clone(),
            _folder: folder,
        }
    }

    /// Another group under the same root key, as a rehearsed restore makes. Its servers are 6 to 10.
    pub fn restored(&self) -> Self {
        let (old, founding) = (
            OldAuthority::open(self.paths.dir()).unwrap(),
            self.paths.read_founding_file().unwrap(),
        );
        let record = OldGroup {
            id: founding.group,
            roots: (founding.root, founding.successor),
            signed: &founding.signed,
        };
        let draft = old.draft(&record, old.plan_after(ServerId(5), None).unwrap(), true);
        let folder = tempfile::tempdir().unwrap();
        let paths = Paths::new(folder.path());
        old.found(&paths, draft.unwrap()).unwrap();
        Self {
            paths,
            _folder: folder,
        }
    }

    pub fn server(&self, id: u16) -> Credentials {
        Credentials::load(&self.paths.server_folder(ServerId(id))).unwrap()
    }

    pub fn admin(&self) -> Credentials {
        Credentials::load(&self.paths.admin()).unwrap()
    }

    pub fn reader(&self) -> Credentials {
        Credentials::load(&self.paths.reader()).unwrap()
    }

    /// Trusts this group's root, but holds the certificate and key in `folder`.
    pub fn posing_with(&self, folder: &std::path::Path) -> Credentials {
        use api::credentials::ROOT_FILE;
        std::fs::copy(self.paths.admin().join(ROOT_FILE), folder.join(ROOT_FILE)).unwrap();
        Credentials::load(folder).unwrap()
    }
}

//! Keeps a server from taking the folder beneath an unmounted disk for a new, empty disk.
//!
//! It would fill that folder with reports, which no erasure would reach once the disk was mounted over them. And the
//! disk would then come back as an earlier snapshot does, having forgotten votes and writes that nobody doubts.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::bail;

/// It goes by `/etc/fstab`. A data directory that is already in use is left as it is.
pub fn refuse_if_unmounted(data_dir: &Path) -> anyhow::Result<()> {
    if fs::read_dir(data_dir).is_ok_and(|mut entries| entries.next().is_some()) {
        return Ok(());
    }
    let [Ok(listed), Ok(mounted)] = ["/etc/fstab", "/proc/self/mounts"].map(fs::read_to_string)
    else {
        return Ok(());
    };
    match unmounted_above(data_dir, &listed, &mounted) {
        Some(point) => bail!(
            "{} is empty, and /etc/fstab lists a disk at {} that is not mounted; mount it, or take it out of that file",
            data_dir.display(),
            point.display()
        ),
        None => Ok(()),
    }
}

fn unmounted_above(data_dir: &Path, listed: &str, mounted: &str) -> Option<PathBuf> {
    let data_dir = resolved(data_dir);
    mount_points(listed)
        .map(|it| resolved(&it))
        .filter(|it| it.parent().is_some() && data_dir.starts_with(it))
        .find(|it| mount_points(mounted).all(|other| other != *it))
}

/// Both files have the same form.
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let rows = table.lines().filter(|it| !it.trim_start().starts_with('#'));
    let points = rows.filter_map(|it| it.split_whitespace().nth(1));
    points
        .filter(|it| it.starts_with('/'))
        .map(|it| it.replace("\\040", " ").into())
}

/// With links followed in as much of it as exists.
fn resolved(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through = |part: &Path| {
        Some(
            part.canonicalize()
                .ok()?
                .join(path.strip_prefix(part).ok()?),
        )
    };
    let found = path.ancestors().find_map(through);
    found.unwrap_or(path).components().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_disk_that_is_above_the_data_and_not_mounted_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, link) = (
            resolved(&dir.path().join("big disk")),
            dir.path().join("link"),
        );
        fs::create_dir(&disk).unwrap();
        std::os::unix::fs::symlink(&disk, &link).unwrap();
        let row = format!(
            "UUID=7 {}/\text4 nofail 0 2\n",
            disk.display().to_string().replace(' ', "\\040")
        );
        let listed = format!("/dev/sda1 / ext4 defaults 0 1\n/swap none swap sw\n\n{row}");

        assert_eq!(
            unmounted_above(&link.join("data"), &listed, ""),
            Some(disk.clone())
        );
        assert_eq!(unmounted_above(&disk, &listed, &row), None);
        assert_eq!(unmounted_above(&disk, &format!(" #{row}"), ""), None);
        assert_eq!(
            unmounted_above(&dir.path().join("big disks"), &listed, ""),
            None
        );
    }
}

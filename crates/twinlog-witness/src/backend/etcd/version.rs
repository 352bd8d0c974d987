//! The versions of etcd that keep confirmed writes and return current values (journal/witness/etcd-versions.md).

use crate::StoreError;

/// The first accepted patch release of each minor version. Every later minor version is accepted.
const MIN_VERSIONS: [[u32; 3]; 3] = [[3, 4, 42], [3, 5, 28], [3, 6, 9]];
/// The rejected versions that give their status only to the role root.
pub(super) const HIDDEN_REJECTED_VERSIONS: &str = "3.6.0-3.6.8";

/// Fails unless `version`, which the member at `address` has reported, is accepted.
pub(super) fn check_version(address: &str, version: &str) -> Result<(), StoreError> {
    let numbers: Vec<u32> = version.split(['.', '-', '+']).take(3).map_while(|text| text.parse().ok()).collect();
    let min_version = MIN_VERSIONS.iter().find(|min_version| numbers.starts_with(&min_version[..2]));
    if numbers[..] >= min_version.unwrap_or(&MIN_VERSIONS[0])[..] {
        return Ok(());
    }
    let min_versions = MIN_VERSIONS.map(|[major, minor, patch]| format!("{major}.{minor}.{patch}")).join(", ");
    Err(StoreError::Refused(format!(
        "{address}: etcd {version} can lose confirmed writes or return stale values; upgrade every member to at least \
         one of {min_versions}"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_minor_version_has_its_own_minimum() {
        for version in ["3.4.42", "3.5.28", "3.5.100", "3.5.30-gke.1", "3.6.9", "3.7.0", "3.10.0", "4.0.0"] {
            assert_eq!(check_version("member", version), Ok(()));
        }
        for version in [
            "3.3.99",
            "3.4.41",
            "3.5.2",
            "3.5.27",
            "3.6.0-rc.10",
            "3.6.8",
            "3.5",
            "",
            "unknown",
            HIDDEN_REJECTED_VERSIONS,
        ] {
            assert!(check_version("member", version).is_err(), "{version}");
        }
    }
}

//! The format versions: that of a cluster, which selects what nodes write and send, and that of stored bytes.

use std::fmt;

/// The version in which stored bytes were written. Only decoders depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StoredVersion {
    /// Release 0.1.
    V1 = 1,
    /// Release 0.2.
    V2 = 2,
    /// Release 0.3.
    V3 = 3,
    /// Release 0.4.
    V4 = 4,
    /// Release 0.5.
    V5 = 5,
    /// Release 0.6.
    V6 = 6,
    /// Release 0.7.
    V7 = 7,
}

impl StoredVersion {
    /// Every version that this release decodes, in ascending order.
    pub const ALL: [Self; 7] = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6, Self::V7];

    /// Returns the number that stands for this version in files.
    pub const fn get_number(self) -> u32 {
        self as u32
    }
}

impl From<ClusterVersion> for StoredVersion {
    fn from(version: ClusterVersion) -> Self {
        Self::ALL[version.get_number() as usize - 1]
    }
}

impl TryFrom<u32> for StoredVersion {
    type Error = UnsupportedFormatVersion;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        Self::ALL.into_iter().find(|version| version.get_number() == number).ok_or(UnsupportedFormatVersion(number))
    }
}

impl fmt::Display for StoredVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_number().fmt(formatter)
    }
}

/// The version of everything that nodes store, and send to each other. It never decreases in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClusterVersion {
    /// Release 0.6.
    V6 = 6,
    /// Release 0.7.
    V7 = 7,
}

impl ClusterVersion {
    /// The oldest version at which this release can run.
    pub const OLDEST: Self = Self::V6;
    /// The version of a new cluster, and of a cluster after `twinlog cluster finalize-upgrade`.
    pub const NEWEST: Self = Self::V7;
    /// Every version at which this release can run, in ascending order.
    pub const ALL: [Self; 2] = [Self::V6, Self::V7];

    /// Returns the number that stands for this version in files and messages.
    pub const fn get_number(self) -> u32 {
        self as u32
    }
}

impl TryFrom<u32> for ClusterVersion {
    type Error = UnsupportedFormatVersion;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        Self::ALL.into_iter().find(|version| version.get_number() == number).ok_or(UnsupportedFormatVersion(number))
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_number().fmt(formatter)
    }
}

/// The number of a version at which this release cannot run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "format version {0} is not supported: twinlog {release} supports versions {oldest} to {newest}",
    release = env!("CARGO_PKG_VERSION"),
    oldest = ClusterVersion::OLDEST,
    newest = ClusterVersion::NEWEST
)]
pub struct UnsupportedFormatVersion(pub u32);

/// Implements `Serialize` and `Deserialize` for each type on the left through the definition on the right, which
/// derives them with `#[serde(remote = "...")]`.
///
/// The definition alone fixes the bytes, and no value is converted or copied. A field or a variant that is added to
/// the type in memory does not compile until the definition names it.
#[macro_export]
macro_rules! implement_serde {
    ($($value:ty => $definition:ty),* $(,)?) => {$(
        impl serde::Serialize for $value {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$definition>::serialize(self, serializer)
            }
        }

        $crate::implement_deserialize!($value => $definition);
    )*};
}

/// Like [`implement_serde`], for a format that is only read.
#[macro_export]
macro_rules! implement_deserialize {
    ($($value:ty => $definition:ty),* $(,)?) => {$(
        impl<'de> serde::Deserialize<'de> for $value {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$definition>::deserialize(deserializer)
            }
        }
    )*};
}

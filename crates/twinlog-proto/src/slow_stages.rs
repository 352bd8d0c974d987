//! The names of the stages of a slow append.

use crate::v1::CommitStage;

impl CommitStage {
    /// Returns the name without its prefix, such as `PEER`.
    pub fn get_short_name(self) -> &'static str {
        self.as_str_name().trim_start_matches("COMMIT_STAGE_")
    }
}

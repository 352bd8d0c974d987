//! What the subcommands of `twinlog backup` share.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a callback that shows on a terminal how many files are done, as in "checked 3 of 5 files".
pub fn create_file_progress(verb: &str) -> impl Fn(u64, u64) + Sync + use<> {
    let style = ProgressStyle::with_template(&format!("{verb} {{pos}} of {{len}} files, {{eta}} left"));
    let style = style.expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    move |checked_count, file_count| {
        bar.set_length(file_count);
        bar.set_position(checked_count);
    }
}
